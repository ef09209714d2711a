package uplink

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// This file converts between blocks and wire version 3, which has one request and one reply for each append:
//
//	request  the header of a query | optional writer bytes | gateway bytes | attempt u64 unless those are empty |
//	         event.Append | optional chain.Position
//	reply    as for a query, with an optional tag of 16 bytes after the outcome. A marked reply reports congestion.
//
// That version states no credit and no deferral, and relays connect only members of one version.
const (
	version3Append forward.Kind = 1
	// version3HasWriter is a flag on the operation, and version3HasTag on the outcome.
	version3HasWriter, version3HasTag = 1 << 7, 1 << 7
	// version3CopyNumber distinguishes the replies to a block's appends from those to queries.
	version3CopyNumber = 1 << 31
	// version3OutcomeField is the position of a reply's outcome.
	version3OutcomeField = 12
)

// queueVersion3Appends omits the origins, so a gateway rejects a relayed receipt, and resends directly.
func queueVersion3Appends(conn *transport.Conn, sent *block.Block) {
	for i := range sent.Entries {
		if sent.Entries[i].Append.IsConditional() {
			continue // refuseVersion3Conditions answers it.
		}
		queueMessage(conn, kindRequest, func(encoder *wire.Encoder, entry *block.Entry) {
			id := forward.TransmissionID{Attempt: uint64(sent.FirstID) + uint64(i), Number: version3CopyNumber}
			header := forward.Request{ID: id, Timeout: entry.Append.Timeout, IsIndirect: sent.IsIndirect}
			header.Kind = version3Append
			if entry.Append.Writer != "" {
				header.Kind |= version3HasWriter
			}
			encodeRequestHeader(encoder, &header)
			if entry.Append.Writer != "" {
				encoder.PutString(entry.Append.Writer)
			}
			encoder.PutString("")
			entry.Append.Encode(encoder)
			entry.ChainPosition.Encode(encoder)
		}, &sent.Entries[i])
	}
}

var errConditionsUnsupported = &problem.Error{Code: problem.InvalidRequest,
	Detail: "expected versions, fences and cursor moves need feature level 4; upgrade the members that `quorlog status` names"}

// refuseVersion3Conditions answers the conditional appends of blocks for voters that cannot decode them.
func (d *dispatcher) refuseVersion3Conditions(work *deferredWork) {
	for i, conn := range work.blockConns {
		if conn == nil || conn.Version() >= wire.Version4 {
			continue
		}
		send, reply := &work.effects.Blocks[i], block.Reply{}
		for index := range send.Block.Entries {
			if send.Block.Entries[index].Append.IsConditional() {
				reply.Runs = append(reply.Runs, block.Run{FirstID: send.Block.FirstID + block.ID(index), Count: 1, Outcome: block.Failed, Problem: errConditionsUnsupported})
			}
		}
		if len(reply.Runs) > 0 {
			d.applyInput(func(now clock.Instant) { d.forwarder.ReceiveBlockReply(now, send.Voter, &reply) })
		}
	}
}

func decodeVersion3Reply(frame transport.Frame, reply *block.Reply) (isAppendReply bool, err error) {
	if frame.Kind != kindReply && frame.Kind != kindMarkedReply || decodeTransmissionID(wire.NewDecoder(frame.Payload)).Number != version3CopyNumber {
		return false, nil
	}
	decoded, err := decodeReply(frame.Payload)
	run := block.Run{FirstID: block.ID(decoded.ID.Attempt), Count: 1, Offset: decoded.Receipt.Offset, Problem: decoded.Problem}
	if decoded.Problem != nil {
		run.Outcome = block.Failed
	} else if decoded.Receipt.Duplicate {
		run.Outcome = block.Duplicate
	}
	*reply = block.Reply{Runs: append(reply.Runs[:0], run), Credit: block.Credit{IsCongested: frame.Kind == kindMarkedReply}}
	return true, err
}

// version3Credit is the cost of a connection's appends that are neither answered nor deferred. It stands for the Block.InFlightBytes
// which that version lacks. Otherwise its members would count as the smallest clients, and the leader would limit only the others.
type version3Credit struct{ atomic.Int64 }

func isVersion3Append(conn *transport.Conn, frame transport.Frame) bool {
	return conn.Version() < wire.Version4 && frame.Kind == kindRequest &&
		decodeRequestHeader(wire.NewDecoder(frame.Payload)).Kind&^version3HasWriter == version3Append
}

// handleVersion3Append submits a request with an append as a block of its own.
func (s *Server) handleVersion3Append(conn *transport.Conn, payload []byte, usedCredit *version3Credit) error {
	decoder := wire.NewDecoder(payload)
	header := decodeRequestHeader(decoder)
	sender, writer := &version3Sender{conn: conn, id: header.ID, usedCredit: usedCredit}, ""
	if header.Kind&version3HasWriter != 0 {
		if writer = decoder.ReadAliasedString(); len(writer) > event.MaxWriterBytes {
			decoder.Failf("the writer has %d bytes, expected at most %d", len(writer), event.MaxWriterBytes)
		}
	}
	if gateway := decoder.ReadString(); gateway != "" {
		sender.originKey, sender.originAttempt = s.receiptKeys.findKey(gateway), decoder.ReadUint64()
	}
	request, err := event.DecodeAppend(decoder)
	if err != nil {
		return err
	}
	request.Writer, request.Timeout = writer, header.Timeout
	entry := block.Entry{Append: request, ChainPosition: chain.DecodePosition(decoder)}
	if err := decoder.Finish(); err != nil {
		return err
	}
	sender.request.EventCount = request.EventCount
	if sender.originKey != nil {
		sender.request = request
		chain.DetachIfDependent(&sender.request, entry.ChainPosition)
	}
	s.submitBlock(&block.Block{IsIndirect: header.IsIndirect, InFlightBytes: sender.chargeCredit(&request), Entries: []block.Entry{entry}}, sender)
	return nil
}

// version3Sender is the block.Sender of one request.
type version3Sender struct {
	conn *transport.Conn
	id   forward.TransmissionID
	// cost is part of usedCredit until the first reply.
	cost       atomic.Int64
	usedCredit *version3Credit
	// originKey is nil unless the append took a relay. Without it, request has only its EventCount.
	originKey     *storedReceiptKey
	originAttempt uint64
	request       event.Append
}

// chargeCredit returns the connection's used credit with request.
func (s *version3Sender) chargeCredit(request *event.Append) (inFlightBytes int) {
	s.cost.Store(int64(block.GetCost(request)))
	return int(s.usedCredit.Add(s.cost.Load()))
}

func (s *version3Sender) QueueReply(reply *block.Reply) {
	s.usedCredit.Add(-s.cost.Swap(0))
	kind := kindReply
	if reply.Credit.IsCongested {
		kind = kindMarkedReply
	}
	for i := range reply.Runs {
		run := &reply.Runs[i]
		if run.Outcome == block.Failed {
			s.conn.CopyNextFrames()
		}
		if run.Outcome != block.Deferred {
			queueMessage(s.conn, kind, s.encodeRun, run)
		}
	}
}

func (s *version3Sender) FlushReplies() { s.conn.FlushAsync() }

func (s *version3Sender) encodeRun(encoder *wire.Encoder, run *block.Run) {
	receipt := run.GetReceipt(s.request.EventCount)
	encodeReply(encoder, forward.Reply{ID: s.id, Outcome: forward.Outcome{Receipt: receipt, Problem: run.Problem}})
	if s.originKey != nil && run.NeedsTag() {
		encoder.Buffer[version3OutcomeField] |= version3HasTag
		encoder.Buffer = slices.Insert(encoder.Buffer, version3OutcomeField+1, s.computeTag(receipt, run.Problem != nil)...)
	}
}

// computeTag returns a truncated HMAC-SHA-256 of:
//
//	attempt u64 | conflict bool | receipt | request ID bytes | after bytes | event count uvarint | payload
func (s *version3Sender) computeTag(receipt event.Receipt, isConflict bool) []byte {
	var header wire.Encoder
	header.PutUint64(s.originAttempt)
	header.PutBool(isConflict)
	receipt.Encode(&header)
	header.PutString(s.request.RequestID)
	header.PutString(s.request.After)
	header.PutUvarint(uint64(s.request.EventCount))
	mac := hmac.New(sha256.New, s.originKey.key[:])
	mac.Write(header.Buffer)
	mac.Write(s.request.Payload)
	return mac.Sum(nil)[:len(block.Tag{})]
}
