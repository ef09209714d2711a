package clientproto

import (
	"cmp"
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// Request is a message from a client. Kind selects which of the fields after Timeout are used.
//
//	correlation ID uvarint | timeout ms uvarint | body
//
//	KindAppend  send time ms uvarint | event.Append | from wire version 4: [0 u64 | conditions bytes] | [chain.Position]
//	KindRead    from uvarint | has since bool | [since, Unix ns i64] | limit uvarint |
//	            wait ms uvarint | consistency u8 | min end offset uvarint | see encodeReadConditions |
//	            from wire version 4: [true bool, for the key's last event]
//	KindTail    from uvarint | see encodeReadConditions
//	KindFind    request ID bytes | [expected offset plus 1, uvarint]
//	KindAttest  attestation bytes
//	KindClusterCommand  service.ClusterCommand, JSON bytes
//	KindTrim    service.TrimRequest, JSON bytes
//	KindCheckKafkaConsumer  routing key u64
//	KindTransfer  successor bytes
//	KindAssignVoter  slot uvarint | generation u32 | address bytes | name bytes | zone bytes
//	KindTicket  from wire version 4: [reservation ms uvarint | cursor name bytes]
//	KindDiscover  [DiscoveryQuery]
//	KindSetSetting  name bytes | value bytes
//	KindGetCursor, KindListCursors  name or prefix bytes
//	KindWriteCursor  see encodeCursorWrite
//	KindCreateTopic, KindGetTopic  name bytes | partition count uvarint | from wire version 4: [true bool, for a versioned topic]
//	KindStartWriter, KindDeleteWriter  name bytes
//	other kinds have an empty body
//
// From wire version 5, KindSetSetting, KindTrim, KindStartWriter and KindDeleteWriter may end with an event.IdempotencyToken.
type Request struct {
	Kind transport.Kind
	ID   CorrelationID
	// Timeout counts from the request's arrival and excludes Read.Wait. Zero selects
	// service.DefaultTimeout, and values above service.MaxTimeout are lowered to it.
	Timeout time.Duration

	Append        event.Append
	ChainPosition chain.Position
	// SendTime, unless 0, is from any monotonic clock of the client. It lets an overloaded member
	// refuse an append that has been queued for too long.
	SendTime clock.Instant
	// Read must be normalized for KindRead. KindTail uses only From, Until and Filter.
	Read service.ReadRequest
	// RequestID is the subject of KindFind.
	RequestID string
	// ExpectedOffset, unless nil, is the offset in the client's receipt for RequestID.
	ExpectedOffset *event.Offset
	Attestation    service.Attestation
	// Cursor is set for KindWriteCursor, and with only Name for KindGetCursor, KindListCursors, KindStartWriter and KindDeleteWriter.
	Cursor *service.CursorWrite
	// Topic is set for KindCreateTopic, and with only Name for KindGetTopic.
	Topic     *service.Topic
	Successor string
	// Assignment is set for KindAssignVoter.
	Assignment *service.AssignRequest
	// Reservation, unless 0, makes KindTicket reserve the cursor with Cursor.Name.
	Reservation time.Duration
	// Discovery may be set for KindDiscover.
	Discovery *DiscoveryQuery
	// Setting is set for KindSetSetting, with only Name and Value.
	Setting *service.Setting
	// RoutingKey is the subject of KindCheckKafkaConsumer.
	RoutingKey uint64
	// Trim is set for KindTrim.
	Trim *service.TrimRequest
	// ClusterCommand is set for KindClusterCommand.
	ClusterCommand *service.ClusterCommand
	// Ticket may be set for KindSetSetting, KindTrim, KindStartWriter and KindDeleteWriter.
	Ticket *event.IdempotencyToken
}

// Encode appends the frame payload to buffer.
func (r *Request) Encode(buffer []byte) []byte {
	encoder := wire.Encoder{Buffer: buffer}
	encoder.PutUvarint(uint64(r.ID))
	encodeDuration(&encoder, r.Timeout)
	switch r.Kind {
	case KindAppend:
		encodeDuration(&encoder, r.SendTime.Sub(0))
		r.Append.Encode(&encoder)
		encodeConditions(&encoder, r.Append.Conditions)
		r.ChainPosition.Encode(&encoder)
	case KindRead:
		encodeRead(&encoder, &r.Read)
	case KindTail:
		encoder.PutUvarint(uint64(r.Read.From))
		encodeReadConditions(&encoder, &r.Read)
	case KindGetCursor, KindListCursors, KindStartWriter, KindDeleteWriter:
		encoder.PutString(r.Cursor.Name)
	case KindWriteCursor:
		encodeCursorWrite(&encoder, r.Cursor)
	case KindCreateTopic, KindGetTopic:
		encoder.PutString(r.Topic.Name)
		if encoder.PutUvarint(uint64(r.Topic.PartitionCount)); r.Topic.IsVersioned {
			encoder.PutBool(true)
		}
	case KindFind:
		encoder.PutString(r.RequestID)
		if r.ExpectedOffset != nil {
			encoder.PutUvarint(uint64(*r.ExpectedOffset) + 1)
		}
	case KindAssignVoter:
		encodeAssignRequest(&encoder, r.Assignment)
	case KindTicket:
		if r.Reservation > 0 {
			encodeDuration(&encoder, r.Reservation)
			encoder.PutString(r.Cursor.Name)
		}
	case KindDiscover:
		r.Discovery.encode(&encoder)
	case KindSetSetting:
		encoder.PutString(r.Setting.Name)
		encoder.PutString(r.Setting.Value)
	case KindCheckKafkaConsumer:
		encoder.PutUint64(r.RoutingKey)
	case KindTransfer:
		encoder.PutString(r.Successor)
	case KindClusterCommand:
		encodeJSON(&encoder, r.ClusterCommand)
	case KindTrim:
		encodeJSON(&encoder, r.Trim)
	case KindAttest:
		encoder.PutString(string(r.Attestation))
	}
	if r.Ticket != nil {
		r.Ticket.Encode(&encoder)
	}
	return encoder.Buffer
}

// DecodeRequest decodes and validates a frame. Append.Payload aliases it. An error is a
// *problem.Error, and comes with the correlation ID (0 if unreadable) to send it to.
func DecodeRequest(frame transport.Frame) (Request, error) {
	decoder := wire.NewDecoder(frame.Payload)
	request := Request{Kind: frame.Kind, ID: CorrelationID(decoder.ReadUvarint())}
	request.Timeout = decodeTimeout(decoder)
	var err error
	switch frame.Kind {
	case KindAppend:
		request.SendTime = decodeSendTime(decoder)
		if request.Append, err = event.DecodeAppend(decoder); err == nil {
			err = event.CheckUnreserved(request.Append.RequestID)
		}
		request.Append.Conditions = decodeConditions(decoder)
		request.ChainPosition = chain.DecodePosition(decoder)
	case KindRead:
		request.Read, err = decodeRead(decoder).Normalize()
	case KindTail:
		request.Read.From = event.Offset(decoder.ReadUvarint())
		decodeReadConditions(decoder, &request.Read)
		err = request.Read.Filter.Validate()
	case KindGetCursor, KindListCursors, KindStartWriter, KindDeleteWriter:
		request.Cursor = &service.CursorWrite{Name: decoder.ReadString()}
	case KindWriteCursor:
		request.Cursor = decodeCursorWrite(decoder)
	case KindCreateTopic, KindGetTopic:
		request.Topic = &service.Topic{Name: decoder.ReadString(), PartitionCount: int(min(decoder.ReadUvarint(), math.MaxInt32))}
		if request.Topic.IsVersioned = decoder.Len() > 0; request.Topic.IsVersioned && !decoder.ReadBool() {
			decoder.Failf("the topic states that it is not versioned; omit that")
		}
	case KindFind:
		request.RequestID, request.ExpectedOffset = decoder.ReadString(), decodeExpectedOffset(decoder)
		err = event.ValidateRequestID("request ID", request.RequestID)
	case KindAssignVoter:
		request.Assignment = decodeAssignRequest(decoder)
	case KindTicket:
		decodeReservation(decoder, &request)
	case KindDiscover:
		request.Discovery = decodeDiscoveryQuery(decoder)
	case KindSetSetting:
		request.Setting = &service.Setting{Name: decoder.ReadString(), Value: decoder.ReadString()}
	case KindCheckKafkaConsumer:
		request.RoutingKey = decoder.ReadUint64()
	case KindTransfer:
		request.Successor = decoder.ReadString()
	case KindClusterCommand:
		request.ClusterCommand = decodeJSON[service.ClusterCommand](decoder, "cluster command")
	case KindTrim:
		request.Trim = decodeJSON[service.TrimRequest](decoder, "trim")
	case KindAttest:
		request.Attestation = service.Attestation(decoder.ReadString())
		if request.Attestation != service.AttestNotRestored {
			err = problem.Errorf(problem.InvalidRequest, "attestation is %.64q; use %q. To replace a voter, use `quorlog voters assign`",
				request.Attestation, service.AttestNotRestored)
		}
	case KindListTopics, KindListWriters, KindListSettings, KindStatus, KindMembers, KindPing, KindElections, KindElectionEvents:
	default:
		decoder.Failf("frame kind %d is not a request", frame.Kind)
	}
	request.Ticket = decodeOptionalTicket(decoder, frame.Kind)
	// A truncated body also fails validation, but the truncation is the cause.
	if (err == nil || decoder.Err() != nil) && decoder.Finish() != nil {
		err = problem.Convert(decoder.Err(), problem.InvalidRequest)
	}
	return request, err
}

// AppendHeader holds the first fields of a Request of KindAppend.
type AppendHeader struct {
	ID       CorrelationID
	Timeout  time.Duration
	SendTime clock.Instant
	// body is the rest of the frame.
	body []byte
}

// PeekChainPosition returns the zero Position if the frame is malformed.
func (h *AppendHeader) PeekChainPosition() chain.Position {
	decoder := wire.NewDecoder(h.body)
	event.SkipAppend(decoder)
	decodeConditions(decoder)
	if position := chain.DecodePosition(decoder); decoder.Err() == nil {
		return position
	}
	return chain.Position{}
}

// PeekAppend returns false unless frame is an append with a send time.
func PeekAppend(frame transport.Frame) (header AppendHeader, hasSendTime bool) {
	if frame.Kind != KindAppend {
		return header, false
	}
	decoder := wire.NewDecoder(frame.Payload)
	header = AppendHeader{ID: CorrelationID(decoder.ReadUvarint()), Timeout: decodeTimeout(decoder), SendTime: decodeSendTime(decoder)}
	header.body = decoder.GetRemaining()
	return header, decoder.Err() == nil && header.SendTime != 0
}

func decodeExpectedOffset(decoder *wire.Decoder) *event.Offset {
	if decoder.Len() == 0 {
		return nil
	}
	offsetPlusOne := decoder.ReadUvarint()
	if offsetPlusOne == 0 {
		decoder.Failf("the expected offset plus 1 is 0")
	}
	return new(event.Offset(offsetPlusOne - 1))
}

func decodeTimeout(decoder *wire.Decoder) time.Duration {
	return cmp.Or(min(decodeDuration(decoder), service.MaxTimeout), service.DefaultTimeout)
}

func decodeSendTime(decoder *wire.Decoder) clock.Instant {
	const maxMilliseconds = 1 << 42
	return clock.Instant(time.Duration(min(decoder.ReadUvarint(), maxMilliseconds)) * time.Millisecond)
}

// encodeRead takes a pointer, because a copy would enlarge the stack of every goroutine that encodes an append.
func encodeRead(encoder *wire.Encoder, request *service.ReadRequest) {
	encoder.PutUvarint(uint64(request.From))
	encodeOptionalTime(encoder, request.Since)
	encoder.PutUvarint(uint64(request.Limit))
	encodeDuration(encoder, request.Wait)
	encoder.PutUint8(uint8(request.Consistency))
	encoder.PutUvarint(uint64(request.MinEndOffset))
	if encodeReadConditions(encoder, request); request.IsLast {
		encoder.PutBool(true)
	}
}

func decodeRead(decoder *wire.Decoder) (request service.ReadRequest) {
	request.From = event.Offset(decoder.ReadUvarint())
	request.Since = decodeOptionalTime(decoder)
	request.Limit = int(min(decoder.ReadUvarint(), math.MaxInt32))
	request.Wait = decodeDuration(decoder)
	request.Consistency = service.Consistency(decoder.ReadUint8())
	request.MinEndOffset = event.Offset(decoder.ReadUvarint())
	decodeReadConditions(decoder, &request)
	if request.IsLast = decoder.Len() > 0; request.IsLast && !decoder.ReadBool() {
		decoder.Failf("the read states that it is not for the last event; omit that")
	}
	return request
}

// encodeDuration rounds up, so that a short timeout does not become 0, the default.
func encodeDuration(encoder *wire.Encoder, duration time.Duration) {
	encoder.PutUvarint((uint64(max(duration, 0)) + uint64(time.Millisecond) - 1) / uint64(time.Millisecond))
}

func decodeDuration(decoder *wire.Decoder) time.Duration {
	return time.Duration(min(decoder.ReadUvarint(), math.MaxUint32)) * time.Millisecond
}
