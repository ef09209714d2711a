// Package uplink carries appends and leader queries from every member to the leader, and the
// voters' announcements of who leads to every member. Package forward makes the decisions.
package uplink

import (
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// The frames of transport.ChannelUplink, whose handshake has the version:
//
//	to the voter    receipt key   32 bytes (once the voter is admitted)
//	                log position request   log position (see voterAdmission)
//	                probe request (empty; from a gateway, see package slowgateway)
//	                log position retry     (a log position request after "log position unreadable", which gets only a log position reply; from wire version 3)
//	                echo          the probe's time u64
//	                ping          (empty; answered by an announcement)
//	                urgent ping   (the same; see forward.Effects.ArePingsUrgent)
//	                block         see block.Encoder (from wire version 4, which has no other request with an append)
//	                request       attempt u64 | copy u32 | timeout ns uvarint | indirect bool | operation u8 | argument
//	from the voter  announcement  cluster ID 16 bytes | term uvarint | leader bytes | has quorum bool | commit log position |
//	                              busy bool | leader silent bool | commit stalled bool |
//	                              feature level u8 | voter addresses bytes, NAME=ADDRESS,... | flags u8 |
//	                              from wire version 3, and only from a verified voter: incarnation nonce u64
//	                clock         time u64 (before each announcement, from wire version 4; see voterClock)
//	                probe         time u64 | round trip ns uvarint | peers' round trip ns uvarint | slow bool
//	                log position reply     the voter's log position at the requested index
//	                log position unreadable the requested log position, whose batch the voter cannot read (from wire version 3)
//	                block reply   see block.Reply.Encode (from wire version 4)
//	                reply         attempt u64 | copy u32 | outcome u8 | receipt, commit log position, problem or document bytes
//
// The argument is request ID bytes for forward.KindFindRequest, call bytes for forward.KindState, and empty for
// forward.KindConfirmCommit. forward.KindFindRequestAt has request ID bytes and an offset uvarint.
// version3.go has the requests and replies with appends, and the marked reply, which only wire version 3 has.
const (
	kindPing transport.Kind = iota + 1
	kindRequest
	kindAnnouncement
	kindReply
	kindUrgentPing
	kindMarkedReply
	kindReceiptKey
	kindLogPositionRequest
	kindLogPositionReply
	kindProbeRequest
	kindProbe
	kindEcho
	kindLogPositionUnreadable
	kindLogPositionRetry
	kindClock
	kindBlock
	kindBlockReply
)

// The values of a reply's outcome field.
const (
	outcomeReceipt = iota
	outcomeCommit
	outcomeProblem
	outcomeDocument
	// outcomeTrimmedCommit has the last trimmed batch after the commit. A trim needs feature level 4.
	outcomeTrimmedCommit = 9
)

type announcement struct {
	clusterID    event.ClusterID
	featureLevel wire.FeatureLevel
	// voterAddresses is from encodeVoterAddresses, and empty from wire.Version4 on.
	voterAddresses string
	// incarnationNonce is from ServerConfig.GetIncarnationNonce. It is not encoded if it is 0 and assignments is empty.
	incarnationNonce uint64
	// assignments is an encoded service.VoterAssignments, or empty before wire.Version4.
	assignments string
	forward.Announcement
}

// The flags of an announcement.
const (
	flagLinkCongested uint8 = 1 << iota
	// flagSuperseded needs wire.Version5.
	flagSuperseded
)

func encodeAnnouncement(encoder *wire.Encoder, a announcement) {
	a.clusterID.Encode(encoder)
	encoder.PutUvarint(uint64(a.Term))
	encoder.PutString(a.Leader)
	encoder.PutBool(a.HasQuorum)
	a.Commit.Encode(encoder)
	encoder.PutBool(a.IsBusy)
	encoder.PutBool(a.IsLeaderSilent)
	encoder.PutBool(a.IsCommitStalled)
	if a.featureLevel != 0 {
		encoder.PutUint8(uint8(a.featureLevel))
		encoder.PutString(a.voterAddresses)
		var flags uint8
		if a.IsLinkCongested {
			flags |= flagLinkCongested
		}
		if a.IsSuperseded {
			flags |= flagSuperseded
		}
		encoder.PutUint8(flags)
		if a.incarnationNonce != 0 || a.assignments != "" {
			encoder.PutUint64(a.incarnationNonce)
			encoder.PutRaw([]byte(a.assignments))
		}
	}
}

func decodeAnnouncement(payload []byte) (announcement, error) {
	decoder := wire.NewDecoder(payload)
	decoded := announcement{clusterID: event.DecodeClusterID(decoder)}
	decoded.Leadership = service.Leadership{
		Term:      event.Term(decoder.ReadUvarint()),
		Leader:    decoder.ReadString(),
		HasQuorum: decoder.ReadBool(),
		Commit:    event.DecodeLogPosition(decoder),
	}
	decoded.IsBusy, decoded.IsLeaderSilent, decoded.IsCommitStalled = decoder.ReadBool(), decoder.ReadBool(), decoder.ReadBool()
	if decoder.Len() > 0 {
		if decoded.featureLevel = wire.FeatureLevel(decoder.ReadUint8()); !decoded.featureLevel.IsSupported() {
			decoder.Failf("the cluster has feature level %d, expected 1 to %d", decoded.featureLevel, wire.MaxFeatureLevel)
		}
		decoded.voterAddresses = decoder.ReadString()
		flags := decoder.ReadUint8()
		if flags > flagLinkCongested|flagSuperseded {
			decoder.Failf("the announcement has the unknown flags %#x", flags)
		}
		decoded.IsLinkCongested, decoded.IsSuperseded = flags&flagLinkCongested != 0, flags&flagSuperseded != 0
		if decoder.Len() > 0 {
			decoded.incarnationNonce = decoder.ReadUint64()
			if decoded.assignments = string(payload[len(payload)-decoder.Len():]); decoded.assignments != "" {
				service.DecodeVoterAssignments(decoder)
			} else if decoded.incarnationNonce == 0 {
				decoder.Failf("the incarnation nonce is 0, expected it to be omitted")
			}
		}
	}
	return decoded, decoder.Finish()
}

func encodeLogPosition(encoder *wire.Encoder, logPosition event.LogPosition) {
	logPosition.Encode(encoder)
}

func decodeLogPosition(payload []byte) (event.LogPosition, error) {
	decoder := wire.NewDecoder(payload)
	logPosition := event.DecodeLogPosition(decoder)
	return logPosition, decoder.Finish()
}

func encodeTransmissionID(encoder *wire.Encoder, id forward.TransmissionID) {
	encoder.PutUint64(id.Attempt)
	encoder.PutUint32(id.Number)
}

func decodeTransmissionID(decoder *wire.Decoder) forward.TransmissionID {
	return forward.TransmissionID{Attempt: decoder.ReadUint64(), Number: decoder.ReadUint32()}
}

func encodeRequestHeader(encoder *wire.Encoder, request *forward.Request) {
	encodeTransmissionID(encoder, request.ID)
	encoder.PutUvarint(uint64(request.Timeout))
	encoder.PutBool(request.IsIndirect)
	encoder.PutUint8(uint8(request.Kind))
}

func decodeRequestHeader(decoder *wire.Decoder) (request forward.Request) {
	request.ID = decodeTransmissionID(decoder)
	request.Timeout = time.Duration(min(decoder.ReadUvarint(), uint64(block.MaxTimeout)))
	request.IsIndirect, request.Kind = decoder.ReadBool(), forward.Kind(decoder.ReadUint8())
	return request
}

func encodeRequest(encoder *wire.Encoder, request forward.Request) {
	encodeRequestHeader(encoder, &request)
	switch request.Kind {
	case forward.KindFindRequest:
		encoder.PutString(request.Append.RequestID)
	case forward.KindFindRequestAt:
		encoder.PutString(request.Append.RequestID)
		encoder.PutUvarint(uint64(request.ExpectedOffset))
	case forward.KindState:
		encoder.PutBytes(request.Append.Payload)
	default:
	}
}

func decodeRequest(payload []byte) (forward.Request, error) {
	decoder := wire.NewDecoder(payload)
	request := decodeRequestHeader(decoder)
	switch request.Kind {
	case forward.KindFindRequest:
		request.Append.RequestID = decoder.ReadString()
	case forward.KindFindRequestAt:
		request.Append.RequestID, request.ExpectedOffset = decoder.ReadString(), event.Offset(decoder.ReadUvarint())
	case forward.KindState:
		request.Append.Payload = []byte(decoder.ReadString())
	case forward.KindConfirmCommit:
	default:
		decoder.Failf("unknown operation %d", request.Kind)
	}
	return request, decoder.Finish()
}

func encodeReply(encoder *wire.Encoder, reply forward.Reply) {
	encodeTransmissionID(encoder, reply.ID)
	switch {
	case reply.Problem != nil:
		encoder.PutUint8(outcomeProblem)
		reply.Problem.Encode(encoder)
	case reply.Document != "":
		encoder.PutUint8(outcomeDocument)
		encoder.PutString(reply.Document)
	case reply.LogStart != nil:
		encoder.PutUint8(outcomeTrimmedCommit)
		reply.Commit.Encode(encoder)
		reply.LogStart.Encode(encoder)
	case reply.Commit != event.LogPosition{}:
		encoder.PutUint8(outcomeCommit)
		reply.Commit.Encode(encoder)
	default:
		encoder.PutUint8(outcomeReceipt)
		reply.Receipt.Encode(encoder)
	}
}

func decodeReply(payload []byte) (forward.Reply, error) {
	decoder := wire.NewDecoder(payload)
	reply := forward.Reply{ID: decodeTransmissionID(decoder)}
	switch outcome := decoder.ReadUint8(); outcome {
	case outcomeReceipt:
		reply.Receipt = event.DecodeReceipt(decoder)
	case outcomeCommit:
		reply.Commit = event.DecodeLogPosition(decoder)
	case outcomeTrimmedCommit:
		reply.Commit, reply.LogStart = event.DecodeLogPosition(decoder), new(event.DecodeLogPosition(decoder))
	case outcomeDocument:
		reply.Document = decoder.ReadString()
	case outcomeProblem:
		reply.Problem = problem.Decode(decoder)
	default:
		decoder.Failf("unknown outcome %d", outcome)
	}
	return reply, decoder.Finish()
}

var encoderPool = sync.Pool{New: func() any { return new(wire.Encoder) }}

// queueMessage queues one frame without a system call. If the queue is full it aborts conn,
// because the client resends on a new connection but would wait for a dropped frame.
func queueMessage[Message any](conn *transport.Conn, kind transport.Kind, encode func(*wire.Encoder, Message), message Message) {
	encoder := encoderPool.Get().(*wire.Encoder)
	encode(encoder, message)
	if conn.QueueCopy(kind, encoder.Buffer) != nil && conn.Context().Err() == nil {
		conn.Abort()
	}
	if cap(encoder.Buffer) <= maxPooledEncoderBytes {
		encoder.Buffer = encoder.Buffer[:0]
		encoderPool.Put(encoder)
	}
}
