package event

import (
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// An append's payload:
//
//	event... | topic run... | optional version list, see version.go
//	topic run: event count uvarint | topicPartition
//
// There is no run if no event has a topic. Otherwise the runs cover all events in order and
// adjacent runs differ, so that equal events have equal content hashes. The runs follow the events
// because a client of v0.1.0, which gets batches as they are stored, stops after the last event.

// topicRun describes consecutive events of one append.
type topicRun struct {
	eventCount int
	topicPartition
}

func (r topicRun) encode(encoder *wire.Encoder) {
	encoder.PutUvarint(uint64(r.eventCount))
	r.topicPartition.encode(encoder)
}

func decodeTopicRun(decoder *wire.Decoder) topicRun {
	return topicRun{readRunLength(decoder), decodeTopicPartition(decoder)}
}

func readRunLength(decoder *wire.Decoder) int {
	length := decoder.ReadUvarint()
	if length == 0 || length > MaxBatchBytes {
		decoder.Failf("a run has length %d", length)
		return 0
	}
	return int(length)
}

// topicRunEncoder holds the last run of an append, which the next event may extend.
type topicRunEncoder struct {
	last          topicRun
	hasEncodedRun bool
}

func (e *topicRunEncoder) addEvent(encoder *wire.Encoder, added *Event) {
	next := added.getTopicPartition()
	if e.last.eventCount > 0 && next != e.last.topicPartition {
		e.last.encode(encoder)
		e.last.eventCount, e.hasEncodedRun = 0, true
	}
	e.last = topicRun{e.last.eventCount + 1, next}
}

// encodeLastRun also writes a run without a topic before a version list, so that Append.Validate can name that mistake.
func (e *topicRunEncoder) encodeLastRun(encoder *wire.Encoder, versions *versionListEncoder) {
	if e.hasEncodedRun || e.last.topic != "" || len(versions.encoded.Buffer) > 0 {
		e.last.encode(encoder)
	}
}

// AppendPayload appends to buffer what NewAppend would put in Append.Payload. It validates nothing.
// Payloads cannot be concatenated; use a PayloadBuilder to encode one event at a time.
func AppendPayload(buffer []byte, events []Event) []byte {
	encoder := wire.Encoder{Buffer: buffer}
	for i := range events {
		events[i].encode(&encoder)
	}
	var runs topicRunEncoder
	var versions versionListEncoder
	for i := range events {
		runs.addEvent(&encoder, &events[i])
		versions.addVersion(events[i].Version)
	}
	runs.encodeLastRun(&encoder, &versions)
	return versions.appendList(encoder.Buffer)
}

// PayloadBuilder is AppendPayload for one event at a time. The zero value is ready to use.
type PayloadBuilder struct {
	events, encodedRuns wire.Encoder
	runs                topicRunEncoder
	versions            versionListEncoder
}

// Reset starts a payload that is appended to buffer.
func (b *PayloadBuilder) Reset(buffer []byte) {
	*b = PayloadBuilder{events: wire.Encoder{Buffer: buffer}}
}

// AddEvent copies added, and retains only its Topic.
func (b *PayloadBuilder) AddEvent(added *Event) {
	added.encode(&b.events)
	b.runs.addEvent(&b.encodedRuns, added)
	b.versions.addVersion(added.Version)
}

// Len returns a lower bound on the length of the payload.
func (b *PayloadBuilder) Len() int {
	return len(b.events.Buffer) + len(b.encodedRuns.Buffer) + len(b.versions.encoded.Buffer)
}

// FinishPayload returns the payload. The next one needs a Reset.
func (b *PayloadBuilder) FinishPayload() []byte {
	b.events.PutRaw(b.encodedRuns.Buffer)
	b.runs.encodeLastRun(&b.events, &b.versions)
	return b.versions.appendList(b.events.Buffer)
}

// validateTopicRuns consumes the runs of eventCount events, if there are any. Its errors are *problem.Error.
func validateTopicRuns(decoder *wire.Decoder, eventCount int) error {
	var previous topicRun
	for coveredCount := 0; coveredCount < eventCount && (coveredCount > 0 || decoder.Len() > 0) && decoder.Err() == nil; {
		run := decodeTopicRun(decoder)
		if err := run.validate(); err != nil {
			return err
		}
		isRedundant := run.topicPartition == previous.topicPartition && (coveredCount > 0 || run.eventCount == eventCount && decoder.Len() == 0)
		if coveredCount, previous = coveredCount+run.eventCount, run; coveredCount > eventCount || isRedundant {
			decoder.Failf("the topic run that ends at event %d of %d is too long or redundant", coveredCount, eventCount)
		}
	}
	if err := decoder.Err(); err != nil {
		return problem.Convert(err, problem.InvalidRequest)
	}
	return nil
}

// IterateTopics yields the topics of a valid append's events, once for each run. They alias
// Payload, and are empty for events without a topic. It scans the payload.
func (a Append) IterateTopics(yield func(topic string) bool) {
	a.IterateTopicRuns(func(topic string, _ int) bool { return yield(topic) })
}

// IterateTopicRuns is IterateTopics with the number of events in each run.
func (a Append) IterateTopicRuns(yield func(topic string, eventCount int) bool) {
	decoder := wire.NewDecoder(a.Payload)
	if skipEvents(decoder, a.EventCount); decoder.Len() == 0 {
		yield("", a.EventCount)
	}
	for remainingCount := a.EventCount; remainingCount > 0 && decoder.Len() > 0; {
		run := decodeTopicRun(decoder)
		if remainingCount -= run.eventCount; !yield(run.topic, run.eventCount) {
			return
		}
	}
}

// VisitTopicSizes passes each run of IterateTopicRuns with the encoded size of its events to visit.
func (a Append) VisitTopicSizes(visit func(topic string, eventCount, byteCount int)) {
	events := wire.NewDecoder(a.Payload)
	for topic, eventCount := range a.IterateTopicRuns {
		remainingBytes := events.Len()
		skipEvents(events, eventCount)
		visit(topic, eventCount, remainingBytes-events.Len())
	}
}

// HasTopic reports whether IterateTopics yields a topic that is not empty.
func (a Append) HasTopic() bool {
	for topic := range a.IterateTopics {
		if topic != "" {
			return true
		}
	}
	return false
}

func skipEvents(decoder *wire.Decoder, eventCount int) {
	var skipped RecordView
	for i := 0; i < eventCount && decoder.Err() == nil; i++ {
		skipped.scanEvent(decoder)
	}
}

// payloadReader reads the events of a stored append in order.
type payloadReader struct {
	events, runs, versions wire.Decoder
	eventCount             int
	hasFoundRuns           bool
	// run counts only the events that are unread.
	run topicRun
}

// readEvent replaces the event of view.
func (r *payloadReader) readEvent(view *RecordView) error {
	if view.scanEvent(&r.events); r.events.Err() != nil {
		return r.events.Err()
	}
	if !r.hasFoundRuns {
		if r.runs, r.hasFoundRuns = r.events, true; r.eventCount > 1 {
			skipEvents(&r.runs, r.eventCount-1)
		}
		r.versions = findVersionList(r.runs, r.eventCount)
	}
	if r.versions.Len() > 0 {
		view.Version = r.versions.ReadUvarint()
	}
	if r.run.eventCount == 0 && r.runs.Len() > 0 {
		r.run = decodeTopicRun(&r.runs)
	}
	if r.run.eventCount > 0 {
		view.Topic, view.ProducerPartition = r.run.topic, r.run.partition
		r.run.eventCount--
	}
	return r.runs.Err()
}
