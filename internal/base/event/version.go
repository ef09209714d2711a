package event

import (
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// If an event has a Version, its payload ends with a version list, which released clients do not read:
//
//	(version uvarint, or 0)... for each event | versionListMarker u8
//
// No topic run ends with that byte, so most payloads need no scan to tell that they have no list.
const versionListMarker = 0xFF

// Limits on the events that have a Version.
const (
	// MaxVersion is the highest integer that every JSON parser reads exactly.
	MaxVersion           = 1<<53 - 1
	MaxVersionedKeyBytes = 512
	// MaxAppendVersionBytes bounds an append's part of its batch's StateChanges. Each event
	// counts its key and VersionOverheadBytes, and its topic if that of the previous one differs.
	MaxAppendVersionBytes = 512 << 10
	VersionOverheadBytes  = 16
)

// ConvertExpectedVersion returns the Event.Version that follows expected. Its error is a *problem.Error that names field.
func ConvertExpectedVersion(field string, expected uint64) (uint64, error) {
	if expected >= MaxVersion {
		return 0, problem.Errorf(problem.InvalidRequest, "%s is %d; use 0 to %d", field, expected, MaxVersion-1)
	}
	return expected + 1, nil
}

// versionListEncoder writes nothing until an event has a version.
type versionListEncoder struct {
	encoded wire.Encoder
	// pendingZeroCount counts the events since the last one with a version.
	pendingZeroCount int
}

func (e *versionListEncoder) addVersion(version uint64) {
	if version == 0 {
		e.pendingZeroCount++
		return
	}
	e.encoded.Buffer, e.pendingZeroCount = append(e.encoded.Buffer, make([]byte, e.pendingZeroCount)...), 0
	e.encoded.PutUvarint(version)
}

func (e *versionListEncoder) appendList(payload []byte) []byte {
	if len(e.encoded.Buffer) == 0 {
		return payload
	}
	payload = append(append(payload, e.encoded.Buffer...), make([]byte, e.pendingZeroCount)...)
	return append(payload, versionListMarker)
}

// findVersionList takes the part of a payload that follows its eventCount events. The result is empty without a list.
func findVersionList(runs wire.Decoder, eventCount int) wire.Decoder {
	if remaining := runs.GetRemaining(); len(remaining) == 0 || remaining[len(remaining)-1] != versionListMarker {
		return wire.Decoder{}
	}
	for eventCount > 0 && runs.Err() == nil {
		eventCount -= decodeTopicRun(&runs).eventCount
	}
	return runs
}

// HasVersions reports whether an event of a valid append has a Version.
func (a *Append) HasVersions() bool {
	if len(a.Payload) == 0 || a.Payload[len(a.Payload)-1] != versionListMarker {
		return false
	}
	decoder := wire.NewDecoder(a.Payload)
	skipEvents(decoder, a.EventCount)
	return decoder.Len() > 0
}

// IterateEvents yields the index and the content of each event of a valid append. The events alias Payload, and have no Headers.
func (a *Append) IterateEvents(yield func(index int, current *Event) bool) {
	events := payloadReader{events: *wire.NewDecoder(a.Payload), eventCount: a.EventCount}
	var view RecordView
	for index := 0; index < a.EventCount && events.readEvent(&view) == nil && yield(index, &view.Event); {
		index++
	}
}

// versionValidator checks the events of one append in order.
type versionValidator struct {
	topic     string
	byteCount int
}

func (v *versionValidator) validateEvent(index int, current *Event) error {
	switch {
	case current.Version == 0:
		return nil
	case current.Version > MaxVersion:
		return problem.Errorf(problem.InvalidRequest, "event %d has version %d; use 1 to %d", index, current.Version, MaxVersion)
	case current.getTopicPartition().topic == "" || len(current.Key) == 0:
		return problem.Errorf(problem.InvalidRequest, "event %d has an expected version; give it a versioned topic and a key that is not empty", index)
	case len(current.Key) > MaxVersionedKeyBytes:
		return problem.Errorf(problem.TooLarge, "event %d has a key of %d bytes, and the limit in a versioned topic is %d; use a shorter key", index, len(current.Key), MaxVersionedKeyBytes)
	}
	if v.byteCount += len(current.Key) + VersionOverheadBytes; current.Topic != v.topic {
		v.topic, v.byteCount = current.Topic, v.byteCount+len(current.Topic)
	}
	if v.byteCount > MaxAppendVersionBytes {
		return problem.Errorf(problem.TooLarge, "the keys with an expected version exceed %d bytes at event %d, with %d bytes added for each; split the append",
			MaxAppendVersionBytes, index, VersionOverheadBytes)
	}
	return nil
}

// validateVersionList takes what follows the topic runs of the payload. Its errors are *problem.Error.
func (a *Append) validateVersionList(decoder *wire.Decoder) error {
	hasVersion := false
	for range a.EventCount {
		hasVersion = decoder.ReadUvarint() != 0 || hasVersion
	}
	if decoder.ReadUint8() != versionListMarker || !hasVersion {
		decoder.Failf("the bytes after the topic runs are not a list of %d versions", a.EventCount)
	}
	if err := decoder.Finish(); err != nil {
		return problem.Convert(err, problem.InvalidRequest)
	}
	var validator versionValidator
	for index, current := range a.IterateEvents {
		if err := validator.validateEvent(index, current); err != nil {
			return err
		}
	}
	return nil
}

// FindExpectedVersion is the function of that name for the events of a valid append.
func (a *Append) FindExpectedVersion() uint64 {
	if !a.HasVersions() {
		return 0
	}
	var events []Event
	for _, current := range a.IterateEvents {
		events = append(events, *current)
	}
	return FindExpectedVersion(events)
}

// FindExpectedVersion returns the first version above 0 that one of events expects of its key, or 0.
// The version of an earlier one of events does not count.
func FindExpectedVersion(events []Event) uint64 {
	var newKeys map[[2]string]bool
	for index := range events {
		current := &events[index]
		key := [2]string{current.Topic, aliasString(current.Key)}
		if current.Version > 1 && !newKeys[key] {
			return current.Version - 1
		} else if current.Version == 1 && index+1 < len(events) {
			if newKeys == nil {
				newKeys = map[[2]string]bool{}
			}
			newKeys[key] = true
		}
	}
	return 0
}
