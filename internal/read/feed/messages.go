package feed

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// On transport.ChannelFeed the child sends one kindSubscribe. The parent answers with
// kindPosition, streams kindBatches, and repeats kindPosition whenever the log becomes idle.
// kindEvicted ends the stream. The child may send kindWatch instead, and then
// gets only kindPosition: at once, and at most every feedplan.ReportInterval while the log position advances.
// A later kindSubscribe converts that watch into a feed. In wire version 3 a feed also has kindLeader, before
// the first batches and whenever the parent's leader has changed.
//
//	kindSubscribe  the child's log position
//	kindWatch      no payload
//	kindPosition   the parent's log position
//	kindBatches    one or more consecutive batches
//	kindEvicted    the log position before the oldest batch in the parent's memory
//	kindLeader     the hash of the parent's last leader, u64
const (
	kindSubscribe transport.Kind = iota + 1
	kindPosition
	kindBatches
	kindEvicted
	kindWatch
	kindLeader
)

// transport.ChannelFetch carries one exchange at a time:
//
//	receiver                     source
//	kindRequest      ->
//	                 <-          kindPending   at once, and repeated while the archive is read
//	                 <-          kindQueued    repeated while the request waits for the send window
//	                 <-          kindProbe     only before a paced reply
//	                 <-          kindArchiveFailure  before the empty reply to a failed archive read
//	                 <-          kindArchiveRead     before a reply from the archive, from wire version 4
//	                 <-          kindReply
//	kindAcknowledge  ->                        one for kindProbe, and one for the reply after it
//
// The first kindPending gives the receiver a round trip, and the first kindAcknowledge gives
// the source one. Only these two kinds have a payload:
//
//	kindRequest  start unit u8 | start value uvarint | through index uvarint |
//	             end offset uvarint | max bytes uvarint | priority u8 | reader offset uvarint
//	kindReply    the source's log position | consecutive batches
const (
	kindRequest transport.Kind = iota + 1
	kindPending
	kindProbe
	kindReply
	kindAcknowledge
	kindQueued
	kindArchiveFailure
	kindArchiveRead
)

func newKindError(kind transport.Kind) error {
	return fmt.Errorf("%w: unexpected frame kind %d", wire.ErrMalformed, kind)
}

func encodeLogPosition(logPosition event.LogPosition) []byte {
	var encoder wire.Encoder
	logPosition.Encode(&encoder)
	return encoder.Buffer
}

// listParts returns the parts of a frame that references batches after header.
func listParts(header []byte, batches []event.Batch) [][]byte {
	parts := append(make([][]byte, 0, 1+len(batches)), header)
	for _, batch := range batches {
		parts = append(parts, batch)
	}
	return parts
}

// decodeFeedFrame returns the frame's log position, which for kindBatches is that of the last batch.
func decodeFeedFrame(frame transport.Frame) (event.LogPosition, []event.Batch, error) {
	if frame.Kind != kindBatches {
		decoder := wire.NewDecoder(frame.Payload)
		logPosition := event.DecodeLogPosition(decoder)
		return logPosition, nil, decoder.Finish()
	}
	batches, err := event.ParseBatches(frame.Payload)
	if err != nil {
		return event.LogPosition{}, nil, err
	}
	if len(batches) == 0 {
		return event.LogPosition{}, nil, fmt.Errorf("%w: the frame has no batch", wire.ErrMalformed)
	}
	return feedplan.GetLastLogPosition(batches), batches, nil
}

// fetchRequest with MaxBytes 0 asks only for the source's log position.
type fetchRequest struct {
	feedplan.Query
	priority feedplan.Priority
	// readerOffset is about how far the reader has read. It ranks the requests for a feedplan.ReaderCredit.
	readerOffset event.Offset

	// The fields below are not sent. anchor is a committed log position, to which the reply must be shown to lead.
	anchor event.LogPosition
	// isForProof marks a request that is part of another source's proof, and must not start a third.
	isForProof bool
	// buffer, unless nil, is for the read of this member's own Store.
	buffer *readBuffer
	// slot, unless nil, is released between the attempts of readQuery, so that readers of unreadable batches delay no others.
	slot *pageSlot
}

func (r fetchRequest) encode() []byte {
	var encoder wire.Encoder
	encoder.PutUint8(uint8(r.Start.Unit))
	encoder.PutUvarint(r.Start.Value)
	encoder.PutUvarint(uint64(r.Through))
	encoder.PutUvarint(uint64(r.EndOffset))
	encoder.PutUvarint(uint64(r.MaxBytes))
	encoder.PutUint8(uint8(r.priority))
	encoder.PutUvarint(uint64(r.readerOffset))
	return encoder.Buffer
}

func decodeFetchRequest(payload []byte) (fetchRequest, error) {
	decoder := wire.NewDecoder(payload)
	request := fetchRequest{
		Query: feedplan.Query{
			Start:     feedplan.Position{Unit: feedplan.Unit(decoder.ReadUint8()), Value: decoder.ReadUvarint()},
			Through:   event.Index(decoder.ReadUvarint()),
			EndOffset: event.Offset(decoder.ReadUvarint()),
			MaxBytes:  int(min(decoder.ReadUvarint(), feedplan.ChunkBytes)),
		},
		priority:     feedplan.Priority(decoder.ReadUint8()),
		readerOffset: event.Offset(decoder.ReadUvarint()),
	}
	if request.priority > feedplan.PriorityUrgent {
		decoder.Failf("priority %d is unknown", request.priority)
	}
	if request.Start.Unit > feedplan.UnitTimestamp {
		decoder.Failf("start has unknown unit %d", request.Start.Unit)
	}
	return request, decoder.Finish()
}

// fetchReply has no batches if the source lacks the first one.
type fetchReply struct {
	logPosition event.LogPosition
	batches     []event.Batch
}

func (r fetchReply) encode() [][]byte {
	return listParts(encodeLogPosition(r.logPosition), r.batches)
}

func decodeFetchReply(payload []byte) (reply fetchReply, err error) {
	decoder := wire.NewDecoder(payload)
	reply.logPosition = event.DecodeLogPosition(decoder)
	if err := decoder.Err(); err != nil {
		return fetchReply{}, err
	}
	reply.batches, err = event.ParseBatches(decoder.ReadRaw(decoder.Len()))
	return reply, err
}

// checkSelection verifies that consecutive batches start where query does and are within its bounds.
func checkSelection(query feedplan.Query, batches []event.Batch) error {
	first := batches[0]
	// The predecessor's timestamp is unknown, so it is given one that precedes every query.
	predecessor := event.LogPosition{Index: first.Index() - 1, EndOffset: first.FirstOffset(), Timestamp: -1}
	if !query.Start.IsReachedBy(first.LogPosition()) || query.Start.IsReachedBy(predecessor) || len(query.TrimBatches(batches)) < len(batches) {
		return fmt.Errorf("%w: %d batches from index %d do not match the query for %s", wire.ErrMalformed, len(batches), first.Index(), query.Start)
	}
	return nil
}
