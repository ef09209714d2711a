package clientproto

import (
	"encoding/binary"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// Reply is a message from a server. Kind selects which of the fields after ID is used.
//
//	correlation ID uvarint | body
//
//	KindReceipt   event.Receipt
//	KindPage      from uvarint | next offset uvarint | end offset uvarint | flags u8 |
//	              to the end of the payload: consecutive event.Batch values,
//	              or if filtered, the log position, the log position's append if flagged, and the records of an event.Selection
//	KindDocument  JSON, to the end of the payload
//	KindDone      empty
//	KindDraining  drain timeout ms uvarint
//	KindProblem   problem.Error | from wire version 4, and only if it is not 0: retry delay ms uvarint
type Reply struct {
	Kind transport.Kind
	ID   CorrelationID

	Receipt  event.Receipt
	Page     service.Page
	Document []byte
	Problem  *problem.Error
	// DrainTimeout is service.DrainState.Timeout.
	DrainTimeout time.Duration
}

// Err returns Problem as an error, which is nil for a successful reply.
func (r *Reply) Err() error {
	if r.Problem == nil {
		return nil
	}
	return r.Problem
}

// Answers reports whether the reply has a kind that a request of requestKind can get.
func (r *Reply) Answers(requestKind transport.Kind) bool {
	switch r.Kind {
	case KindReceipt:
		return requestKind == KindAppend || requestKind == KindFind
	case KindPage:
		return requestKind == KindRead || requestKind == KindTail
	case KindDocument:
		return requestKind == KindStatus || requestKind == KindMembers || requestKind == KindDiscover ||
			requestKind >= KindTicket && requestKind <= KindWriteCursor || IsTopicRequest(requestKind) ||
			requestKind == KindElections || requestKind == KindElectionEvents || requestKind == KindTransfer || requestKind == KindAssignVoter || requestKind == KindTrim ||
			requestKind == KindListSettings || requestKind == KindSetSetting ||
			requestKind >= KindStartWriter && requestKind <= KindListWriters || requestKind == KindCheckKafkaConsumer
	case KindDone:
		return requestKind == KindAttest || requestKind == KindClusterCommand || requestKind == KindPing
	}
	return r.Kind == KindProblem
}

// Queue adds the reply to the send queue of conn, without copying large batches.
// A page must fit one frame; see SplitPage.
func (r *Reply) Queue(conn *transport.Conn) error {
	encoder := wire.Encoder{Buffer: make([]byte, 0, 32)}
	encoder.PutUvarint(uint64(r.ID))
	switch r.Kind {
	case KindReceipt:
		return conn.Queue(r.Kind, AppendReceipt(encoder.Buffer[:0], r.ID, r.Receipt))
	case KindDraining:
		encodeDuration(&encoder, r.DrainTimeout)
	case KindDocument:
		return conn.Queue(r.Kind, encoder.Buffer, r.Document)
	case KindProblem:
		failure := *r.Problem
		if failure.Code == problem.QuotaExceeded && conn.Version() < wire.Version4 {
			failure.Code = problem.Overloaded // Such a client would not retry after an unknown code, and its Producer would fail.
		}
		failure.Encode(&encoder)
		if delay := r.Problem.RetryDelay.Milliseconds(); delay > 0 && conn.Version() >= wire.Version4 {
			encoder.PutUvarint(uint64(delay))
		}
	case KindPage:
		encoder.PutUvarint(uint64(r.Page.From))
		encoder.PutUvarint(uint64(r.Page.NextOffset))
		encoder.PutUvarint(uint64(r.Page.EndOffset))
		encoder.PutUint8(getPageFlags(&r.Page))
		if selection := r.Page.Selection; selection != nil {
			selection.LogPosition.Encode(&encoder)
			if last := selection.LogPositionAppend; last.RequestID != "" {
				encoder.PutString(last.RequestID)
				encoder.PutUvarint(uint64(last.Offset))
			}
			return conn.Queue(r.Kind, encoder.Buffer, selection.Encoded)
		}
		parts := append(make([][]byte, 0, 1+len(r.Page.Batches)), encoder.Buffer)
		for _, batch := range r.Page.Batches {
			parts = append(parts, batch)
		}
		return conn.Queue(r.Kind, parts...)
	}
	return conn.Queue(r.Kind, encoder.Buffer)
}

// MaxReceiptBytes bounds what AppendReceipt appends.
const MaxReceiptBytes = 3*binary.MaxVarintLen64 + 1

// AppendReceipt appends the payload of a reply of KindReceipt to buffer.
func AppendReceipt(buffer []byte, id CorrelationID, receipt event.Receipt) []byte {
	encoder := wire.Encoder{Buffer: buffer}
	encoder.PutUvarint(uint64(id))
	receipt.Encode(&encoder)
	return encoder.Buffer
}

// DecodeReply decodes a frame, which the result aliases. For a page it verifies the checksums,
// their checksum chain, and that the batches cover the page's offsets.
func DecodeReply(frame transport.Frame) (Reply, error) {
	decoder := wire.NewDecoder(frame.Payload)
	reply := Reply{Kind: frame.Kind, ID: CorrelationID(decoder.ReadUvarint())}
	switch frame.Kind {
	case KindReceipt:
		reply.Receipt = event.DecodeReceipt(decoder)
	case KindPage:
		reply.Page = decodePage(decoder)
	case KindDocument:
		reply.Document = decoder.ReadRaw(decoder.Len())
	case KindProblem:
		reply.Problem = problem.Decode(decoder)
		if decoder.Len() > 0 {
			reply.Problem.RetryDelay = time.Duration(min(decoder.ReadUvarint(), uint64(service.MaxTimeout.Milliseconds()))) * time.Millisecond
		}
	case KindDraining:
		reply.DrainTimeout = decodeDuration(decoder)
	case KindDone:
	default:
		decoder.Failf("frame kind %d is not a reply", frame.Kind)
	}
	return reply, decoder.Finish()
}
