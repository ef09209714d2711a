package event

import (
	"cmp"
	"math"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Limits on one append.
const (
	MaxRequestIDBytes = 255
	MaxEventBytes     = 1 << 20
	MaxAppendBytes    = 4 << 20
	MaxAppendEvents   = 10_000
	// MaxPayloadBytes bounds Append.Payload: MaxAppendBytes plus flags, length prefixes and topics.
	MaxPayloadBytes = MaxAppendBytes + 10*MaxAppendEvents
)

// ContentHash is the hash of a payload in a batch's directory, by which leaders of v0.1.0 and v0.2.0 recognize a
// resent append. Collisions can be constructed, so equal hashes do not prove equal events.
type ContentHash uint64

// Append is a request ID with encoded events that commit atomically at consecutive offsets.
// Values from NewAppend and DecodeAppend are within all limits.
type Append struct {
	RequestID string
	// After is a request ID that must precede this one in the log, or empty. ParseKafkaEpoch describes its only other use.
	After      string
	EventCount int
	// Payload is the encoded events and their topics. It is immutable.
	Payload []byte
	// Frame, unless nil, is the compressed form of Payload and of its neighbours in memory. It is not encoded.
	Frame *PayloadFrame
	// Writer is the name of the client's token, or empty. The member that authenticated the client sets it.
	// Encode omits it, so no client can. It may alias the same memory as Payload.
	Writer string
	// Quota is that of the client's token, or nil. It is neither stored nor encoded.
	Quota *TokenQuota
	// Conditions decide whether the append is stored. Encode omits them. They may alias the same memory as Payload.
	Conditions EncodedConditions
	// AttemptNumber counts the client's attempts from 1, or is 0 if the client does not count them.
	// It only orders admission in an overload, and is not stored.
	AttemptNumber uint32
	// ConnectionID identifies the client's connection within the member that received the append, or is 0.
	// It only shares admission among clients, and is neither stored nor encoded.
	ConnectionID uint32
	// Timeout is the whole time that another member gave the leader, or 0. Part of it may have passed before the append arrived.
	// It is neither stored nor encoded.
	Timeout time.Duration
	// IsOnlyCopy means that no client awaits the append or will send it again, so it is worth storing however late
	// it reaches the leader. It is neither stored nor encoded.
	IsOnlyCopy bool
	// WaitsForCapacity means that the client bounds its own appends in flight, and would idle after a refusal. The member then
	// queues and resends the append until its deadline, unless the quorum is lost and it is not IsOnlyCopy. It is neither stored nor encoded.
	WaitsForCapacity bool
	// IsCallerGone, unless nil, reports whether the client has closed its connection. It must not block, and is neither stored nor encoded.
	IsCallerGone func() bool
}

// Receipt locates a committed append.
type Receipt struct {
	Offset Offset
	Count  int
	// Duplicate is true when an earlier attempt stored the events.
	Duplicate bool
}

// NewAppend validates and encodes events. Its errors are *problem.Error.
func NewAppend(requestID, after string, events ...Event) (Append, error) {
	if err := CheckUnreserved(requestID); err != nil {
		return Append{}, err
	}
	return NewReservedAppend(requestID, after, events...)
}

// NewReservedAppend is NewAppend for a requestID that may start with KafkaIDPrefix.
func NewReservedAppend(requestID, after string, events ...Event) (Append, error) {
	request := Append{RequestID: requestID, After: after, EventCount: len(events)}
	totalBytes, err := request.validateEvents(events)
	if err == nil {
		err = request.EncodePayload(make([]byte, 0, totalBytes+4*len(events)+len(events[0].Topic)+4), events)
	}
	if err != nil {
		return Append{}, err
	}
	return request, nil
}

// PrepareAppend is NewAppend without the encoding. The result is complete after EncodePayload.
func PrepareAppend(requestID, after string, events []Event) (Append, error) {
	request := Append{RequestID: requestID, After: after, EventCount: len(events)}
	if err := CheckUnreserved(requestID); err != nil {
		return request, err
	}
	_, err := request.validateEvents(events)
	return request, err
}

func (a *Append) validateEvents(events []Event) (totalBytes int, err error) {
	totalBytes, err = a.validate(func(index int) (int, bool) {
		view := RecordView{Record: Record{Event: events[index]}}
		return view.Size(), view.hasValidHeaderNames()
	})
	var versions versionValidator
	for i := 0; i < len(events) && err == nil; i++ {
		err = cmp.Or(events[i].getTopicPartition().validate(), versions.validateEvent(i, &events[i]))
	}
	return totalBytes, err
}

// EncodePayload sets Payload to the events of PrepareAppend, in the memory of buffer if they fit.
func (a *Append) EncodePayload(buffer []byte, events []Event) error {
	a.Payload = AppendPayload(buffer[:0], events)
	return a.checkPayloadSize()
}

// ValidateRequestID returns a *problem.Error that names field unless id is a valid request ID.
func ValidateRequestID(field, id string) error {
	switch {
	case len(id) == 0 || len(id) > MaxRequestIDBytes:
		return problem.Errorf(problem.InvalidRequest, "%s has %d bytes; use 1 to %d", field, len(id), MaxRequestIDBytes)
	case isPrintableASCII(id):
	case !utf8.ValidString(id):
		return problem.Errorf(problem.InvalidRequest, "%s %q is not valid UTF-8", field, id)
	case strings.ContainsFunc(id, unicode.IsControl):
		return problem.Errorf(problem.InvalidRequest, "%s %q contains a control character; remove it", field, id)
	}
	return nil
}

// isPrintableASCII is several times faster than the checks of all of Unicode.
func isPrintableASCII(text string) bool {
	for i := range len(text) {
		if text[i] < ' ' || text[i] > '~' {
			return false
		}
	}
	return true
}

// validate calls inspectEvent once for each index in order, and returns the events' total size.
func (a Append) validate(inspectEvent func(index int) (size int, hasValidHeaderNames bool)) (totalBytes int, err error) {
	if err := ValidateRequestID("request ID", a.RequestID); err != nil {
		return 0, err
	}
	if a.After != "" {
		if err := ValidateRequestID("after", a.After); err != nil {
			return 0, err
		}
	}
	switch {
	case a.After == a.RequestID:
		return 0, problem.Errorf(problem.InvalidRequest, "after equals the request ID %q; name an earlier append", a.After)
	case a.EventCount == 0:
		return 0, problem.Errorf(problem.InvalidRequest, "the append has no events; send at least one")
	case a.EventCount > a.getMaxEventCount():
		return 0, problem.Errorf(problem.TooLarge, "the append has %d events and the limit is %d; split it", a.EventCount, a.getMaxEventCount())
	}
	for index := range a.EventCount {
		size, hasValidHeaderNames := inspectEvent(index)
		if size > MaxEventBytes {
			return 0, problem.Errorf(problem.TooLarge, "event %d has %d bytes and the limit is %d; send a smaller event", index, size, MaxEventBytes)
		}
		if !hasValidHeaderNames {
			return 0, problem.Errorf(problem.InvalidRequest, "event %d has a header name that is not valid UTF-8", index)
		}
		totalBytes += size
	}
	if totalBytes > MaxAppendBytes {
		return 0, problem.Errorf(problem.TooLarge, "the append has %d bytes and the limit is %d; split it", totalBytes, MaxAppendBytes)
	}
	return totalBytes, nil
}

func (a Append) checkPayloadSize() error {
	if len(a.Payload) > MaxPayloadBytes {
		return problem.Errorf(problem.TooLarge, "the append has %d bytes with a topic's name for each change of topic, and the limit is %d; sort its events by topic, or split it",
			len(a.Payload), MaxPayloadBytes)
	}
	return nil
}

// HashContent hashes the events and their topics. It does not cover RequestID, After or Writer.
func (a Append) HashContent() ContentHash { return ContentHash(xxh3.Hash(a.Payload)) }

// Size returns an upper bound on the bytes that the append takes in a frame or in a batch.
func (a Append) Size() int {
	return len(a.RequestID) + len(a.After) + len(a.Payload) + len(a.Writer) + len(a.Conditions) + 16
}

// Encode writes:
//
//	request ID bytes | after bytes | event count uvarint | payload bytes | attempt number uvarint
func (a Append) Encode(encoder *wire.Encoder) {
	encoder.PutString(a.RequestID)
	encoder.PutString(a.After)
	encoder.PutUvarint(uint64(a.EventCount))
	encoder.PutBytes(a.Payload)
	encoder.PutUvarint(uint64(a.AttemptNumber))
}

// DecodeAppend reads and validates what Append.Encode wrote. Payload aliases the decoder's
// buffer. Its errors are *problem.Error.
func DecodeAppend(decoder *wire.Decoder) (Append, error) {
	request := Append{
		RequestID:     decoder.ReadString(),
		After:         decoder.ReadString(),
		EventCount:    decoder.ReadCount(),
		Payload:       decoder.ReadBytes(),
		AttemptNumber: uint32(min(decoder.ReadUvarint(), math.MaxUint32)),
	}
	if err := decoder.Err(); err != nil {
		return Append{}, problem.Convert(err, problem.InvalidRequest)
	}
	if err := request.Validate(); err != nil {
		return Append{}, err
	}
	return request, nil
}

// SkipAppend consumes what DecodeAppend would, without allocating or validating.
func SkipAppend(decoder *wire.Decoder) {
	decoder.ReadBytes()
	decoder.ReadBytes()
	decoder.ReadCount()
	decoder.ReadBytes()
	decoder.ReadUvarint()
}

// Validate returns a *problem.Error unless the append is well formed and within all limits.
// It accepts a reserved request ID, and allocates nothing.
func (a Append) Validate() error {
	events := wire.NewDecoder(a.Payload)
	var view RecordView
	if _, err := a.validate(func(int) (int, bool) {
		view.scanEvent(events)
		return view.Size(), view.hasValidHeaderNames()
	}); err != nil {
		return err
	}
	if err := a.checkPayloadSize(); err != nil {
		return err
	}
	if a.Conditions != "" {
		if _, err := a.Conditions.Decode(); err != nil {
			return err
		}
	}
	if err := validateTopicRuns(events, a.EventCount); err != nil || events.Len() == 0 {
		return err
	}
	return new(a).validateVersionList(events)
}

// Encode writes:
//
//	offset uvarint | count uvarint | duplicate bool
func (r Receipt) Encode(encoder *wire.Encoder) {
	encoder.PutUvarint(uint64(r.Offset))
	encoder.PutUvarint(uint64(r.Count))
	encoder.PutBool(r.Duplicate)
}

// DecodeReceipt reads what Receipt.Encode wrote.
func DecodeReceipt(decoder *wire.Decoder) Receipt {
	return Receipt{Offset: Offset(decoder.ReadUvarint()), Count: int(decoder.ReadUvarint()), Duplicate: decoder.ReadBool()}
}
