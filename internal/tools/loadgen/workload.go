package loadgen

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"

	"github.com/google/uuid"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

// splitMix is the SplitMix64 generator. Unlike rand.Rand, it is seeded for free and its calls
// are inlined, which matters for a million payloads a second.
type splitMix uint64

func (s *splitMix) drawUint64() uint64 {
	*s += 0x9e3779b97f4a7c15
	value := uint64(*s)
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// drawInt returns a value in [low, high).
func (s *splitMix) drawInt(low, high int) int {
	scaled, _ := bits.Mul64(s.drawUint64(), uint64(high-low))
	return low + int(scaled)
}

// workload derives each append's request ID and events from its number, so nothing that was
// sent has to be kept in order to verify it.
type workload struct {
	seed    uint64
	payload Payload
	// eventBytes, unless 0, replaces the standard size mix.
	eventBytes        int
	hasMultipleEvents bool
	// The other fields are as in Config.
	topics                   []string
	newTopicPeriod, keyCount int
	conditionalPercent       int
}

// The domains of deriveValue.
const (
	domainTag = iota + 1
	domainMask
	domainContent
	domainKey
	domainTopic
	domainCondition
)

func (w *workload) deriveValue(domain, input uint64) uint64 {
	random := splitMix(w.seed + domain<<56)
	random = splitMix(random.drawUint64() ^ input)
	return random.drawUint64()
}

// buildUUID returns a version 4 UUID that looks random. Its first half is a keyed hash of
// number. Its second half is number, masked with a keyed hash of the first half.
func (w *workload) buildUUID(number checker.AppendNumber) (id uuid.UUID) {
	tag := w.deriveValue(domainTag, uint64(number))&^0xf000 | 0x4000
	binary.BigEndian.PutUint64(id[:], tag)
	binary.BigEndian.PutUint64(id[8:], w.deriveValue(domainMask, tag)^uint64(number))
	id[8] = id[8]&0x3f | 0x80
	return id
}

func (w *workload) formatRequestID(number checker.AppendNumber) string {
	return w.buildUUID(number).String()
}

// parseRequestID inverts formatRequestID, and returns checker.Foreign for any other ID.
func (w *workload) parseRequestID(requestID string) checker.AppendNumber {
	id, err := uuid.Parse(requestID)
	number := checker.AppendNumber(w.deriveValue(domainMask, binary.BigEndian.Uint64(id[:])) ^ binary.BigEndian.Uint64(id[8:]))
	if err != nil || w.buildUUID(number) != id || id.String() != requestID {
		return checker.Foreign
	}
	return number
}

// eventBuffer is reusable memory for the events of one append.
type eventBuffer struct {
	events    []event.Event
	data, key []byte
}

// generateEvents returns the events of an append. They alias buffer.
func (w *workload) generateEvents(number checker.AppendNumber, buffer *eventBuffer) []event.Event {
	random := splitMix(w.deriveValue(domainContent, uint64(number)))
	eventCount := 1
	if w.hasMultipleEvents && random.drawInt(0, multiEventPeriod) == 0 {
		eventCount = random.drawInt(2, maxEventCount+1)
	}
	buffer.events, buffer.data = buffer.events[:0], buffer.data[:0]
	for index := range eventCount {
		start := len(buffer.data)
		if size := w.drawSize(&random); w.payload == PayloadJSON {
			buffer.data = appendParcelEvent(buffer.data, size, &random)
		} else {
			buffer.data = appendRandomBytes(buffer.data, size, &random)
		}
		generated := event.Event{Data: buffer.data[start:], Topic: w.selectTopic(number, index)}
		if index == 0 {
			generated.Key = w.generateKey(number, buffer)
			w.addCondition(number, &generated, buffer)
		} else {
			generated.Key = generated.Data[12:24]
			generated.Headers = []event.Header{{Name: "trace", Value: generated.Data[24:32]}}
		}
		buffer.events = append(buffer.events, generated)
	}
	return buffer.events
}

// drawRank maps a uniform value to [0, count), with a probability near Zipf's 1/(rank+1).
func drawRank(uniform uint64, count int) int {
	return min(int(math.Exp(float64(uniform>>11)/(1<<53)*math.Log1p(float64(count)))), count) - 1
}

func (w *workload) selectTopic(number checker.AppendNumber, eventIndex int) string {
	if len(w.topics) == 0 {
		return ""
	}
	topicCount := len(w.topics)
	if w.newTopicPeriod > 0 {
		topicCount = min(topicCount, 1+int(number)/w.newTopicPeriod)
	}
	return w.topics[drawRank(w.deriveValue(domainTopic, uint64(number)*maxEventCount+uint64(eventIndex)), topicCount)]
}

func (w *workload) generateKey(number checker.AppendNumber, buffer *eventBuffer) []byte {
	if w.keyCount == 0 {
		return nil
	}
	rank := drawRank(w.deriveValue(domainKey, uint64(number)), w.keyCount)
	buffer.key = strconv.AppendInt(append(buffer.key[:0], "parcel-"...), int64(rank), 10)
	return buffer.key
}

// addCondition makes conditionalPercent of the appends start a key of ConditionalTopic. An open loop
// cannot continue a key, because the previous version may still be in flight.
func (w *workload) addCondition(number checker.AppendNumber, generated *event.Event, buffer *eventBuffer) {
	if w.conditionalPercent == 0 {
		return
	}
	if value := w.deriveValue(domainCondition, uint64(number)); value%100 < uint64(w.conditionalPercent) {
		buffer.key = strconv.AppendUint(append(buffer.key[:0], "payment-"...), value, 36)
		generated.Topic, generated.Key, generated.Version = ConditionalTopic, buffer.key, 1
	}
}

func (w *workload) drawSize(random *splitMix) int {
	if w.eventBytes > 0 {
		return w.eventBytes
	}
	switch percentile := random.drawInt(0, 100); {
	case percentile < 80:
		return random.drawInt(minEventBytes, 400)
	case percentile < 95:
		return random.drawInt(400, 1500)
	default:
		return random.drawInt(1500, 4097)
	}
}

func appendRandomBytes(buffer []byte, size int, random *splitMix) []byte {
	end := len(buffer) + size
	buffer = slices.Grow(buffer, size+8)
	local := splitMix(random.drawUint64())
	for len(buffer) < end {
		buffer = binary.LittleEndian.AppendUint64(buffer, local.drawUint64())
	}
	return buffer[:end]
}

// GenerateEventData returns count different JSON events of eventBytes each.
func GenerateEventData(count, eventBytes int) [][]byte {
	events := make([][]byte, count)
	var random splitMix
	for i := range events {
		events[i] = appendParcelEvent(nil, eventBytes, &random)
	}
	return events
}
