package loadgen

import (
	"encoding/json"
	"hash/crc32"
	"math"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

func TestRequestIDsAreInvertibleVersion4UUIDs(t *testing.T) {
	own, other := workload{seed: 1}, workload{seed: 2}
	for number := checker.AppendNumber(1); number < 10_000; number++ {
		requestID := own.formatRequestID(number)
		if id := uuid.MustParse(requestID); id.Version() != 4 || id.Variant() != uuid.RFC4122 {
			t.Fatalf("%s is not a version 4 UUID", id)
		}
		if parsed := own.parseRequestID(requestID); parsed != number {
			t.Fatalf("%s has number %d, expected %d", requestID, parsed, number)
		}
		if other.parseRequestID(requestID) != checker.Foreign || own.parseRequestID(requestID[1:]) != checker.Foreign {
			t.Fatalf("a foreign variant of %s was recognized", requestID)
		}
	}
}

func TestEventsFollowTheSizeMix(t *testing.T) {
	for _, payload := range []Payload{PayloadJSON, PayloadRandom} {
		const eventCount = 20_000
		contents := workload{seed: 1, payload: payload}
		var buffer eventBuffer
		totalBytes := 0
		for number := range checker.AppendNumber(eventCount) {
			data := contents.generateEvents(number, &buffer)[0].Data
			if len(data) < 200 || len(data) > 4096 || json.Valid(data) != (payload == PayloadJSON) {
				t.Fatalf("%s event of %d bytes: %q", payload, len(data), data)
			}
			totalBytes += len(data)
		}
		if mean := totalBytes / eventCount; mean < 507 || mean > 537 {
			t.Errorf("%s events have a mean of %d bytes, expected about 522", payload, mean)
		}
	}
}

func TestPeakLoadIsSpreadOverTheGateways(t *testing.T) {
	g := &Generator{config: Config{Rate: PeakRate}, servers: make([]service.Member, 600)}
	g.config.applyDefaults()
	g.addShards(g.config.Rate, g.config.Producers, false, false)
	shards := g.shards
	producerCounts, totalRate := map[int]int{}, 0.0
	for _, s := range shards {
		totalRate += s.getRate()
		for _, current := range s.producers {
			producerCounts[current.homeServerIndex]++
		}
	}
	for index := range g.servers {
		if producerCounts[index] != 15 {
			t.Fatalf("gateway %d has %d producers, expected 15", index, producerCounts[index])
		}
	}
	if busiestShare := shards[0].cumulativeRates[0] / totalRate; math.Round(totalRate) != PeakRate || busiestShare < 0.01 || busiestShare > 0.011 {
		t.Errorf("the total rate is %v, and the busiest producer's share is %v", totalRate, busiestShare)
	}
}

func TestLatencyOfFailedAppendsIsNull(t *testing.T) {
	latencies := []time.Duration{infiniteLatency}
	for i := range 99 {
		latencies = append(latencies, time.Duration(i+1)*time.Millisecond)
	}
	encoded, err := json.Marshal(summarizeLatencies(latencies))
	if expected := `{"p50_ms":50.000,"p99_ms":99.000,"p999_ms":null,"max_ms":null}`; err != nil || string(encoded) != expected {
		t.Errorf("got %s and error %v, expected %s", encoded, err, expected)
	}
}

func TestLongestGapIncludesTheEdgesOfTheRun(t *testing.T) {
	timeline := Timeline{Duration: 100, acknowledgementTimes: []time.Duration{10, 12, 30, 31}}
	for _, test := range []struct {
		start, end time.Duration
		expected   Gap
	}{{0, 11, Gap{0, 10}}, {20, 21, Gap{12, 18}}, {0, 100, Gap{31, 69}}} {
		if gap := timeline.FindLongestGap(test.start, test.end); gap != test.expected {
			t.Errorf("the longest gap in [%d, %d) is %v, expected %v", test.start, test.end, gap, test.expected)
		}
	}
}

func BenchmarkGenerateAppend(b *testing.B) {
	for _, payload := range []Payload{PayloadJSON, PayloadRandom} {
		b.Run(string(payload), func(b *testing.B) {
			contents := workload{seed: 1, payload: payload}
			var buffer eventBuffer
			for number := checker.AppendNumber(1); b.Loop(); number++ {
				contents.formatRequestID(number)
				contents.generateEvents(number, &buffer)
			}
		})
	}
}

// Figures of different commits are comparable only while the events stay the same.
func TestEventContentsAreStable(t *testing.T) {
	contents := workload{seed: 1, payload: PayloadJSON}
	var buffer eventBuffer
	checksum := crc32.NewIEEE()
	for number := range checker.AppendNumber(50_000) {
		checksum.Write(contents.generateEvents(number, &buffer)[0].Data)
	}
	if expected := uint32(0x50535fca); checksum.Sum32() != expected {
		t.Errorf("the events have checksum %#x, expected %#x", checksum.Sum32(), expected)
	}
}

func TestEventsHaveTheFixedSize(t *testing.T) {
	for _, size := range []int{minEventBytes, 4096, event.MaxEventBytes} {
		contents := workload{seed: 1, payload: PayloadJSON, eventBytes: size}
		if data := contents.generateEvents(1, new(eventBuffer))[0].Data; len(data) != size || !json.Valid(data) {
			t.Errorf("the event has %d bytes, expected %d bytes of JSON", len(data), size)
		}
	}
}

func TestKeysAndTopicsAreUneven(t *testing.T) {
	contents := workload{seed: 1, payload: PayloadRandom, topics: []string{"a", "b", "c"}, keyCount: 100}
	var buffer eventBuffer
	keyCounts, topicCounts := map[string]int{}, map[string]int{}
	for number := range checker.AppendNumber(10_000) {
		generated := contents.generateEvents(number, &buffer)[0]
		keyCounts[string(generated.Key)]++
		topicCounts[generated.Topic]++
	}
	if len(keyCounts) != 100 || keyCounts["parcel-99"] == 0 || keyCounts["parcel-0"] < 30*keyCounts["parcel-99"] {
		t.Errorf("the keys have the counts %v, expected a Zipf distribution over 100", keyCounts)
	}
	if topicCounts["a"] <= topicCounts["b"] || topicCounts["b"] <= topicCounts["c"] || topicCounts["c"] == 0 {
		t.Errorf("the topics have the counts %v, expected descending ones", topicCounts)
	}
}

func TestEachPeriodAddsATopic(t *testing.T) {
	contents := workload{seed: 1, topics: []string{"", "a", "b"}, newTopicPeriod: 100}
	firstNumbers := checker.TopicOffsets{}
	for number := range checker.AppendNumber(400) {
		firstNumbers.RecordEvent(contents.selectTopic(number, 0), event.Offset(number))
	}
	if len(firstNumbers) != 2 || firstNumbers["a"]/100 != 1 || firstNumbers["b"]/100 != 2 {
		t.Errorf("the topics first occur in the appends %v, expected a in [100, 200) and b in [200, 300)", firstNumbers)
	}
}

func TestVerifierComparesTopicKeyAndWriter(t *testing.T) {
	contents := workload{seed: 1, payload: PayloadRandom, topics: []string{"a"}, keyCount: 100}
	for field, alter := range map[string]func(*event.Record){
		"":       func(*event.Record) {},
		"topic":  func(record *event.Record) { record.Topic = "" },
		"key":    func(record *event.Record) { record.Key = nil },
		"writer": func(record *event.Record) { record.Writer = "" },
	} {
		record := event.Record{Event: contents.generateEvents(1, new(eventBuffer))[0], RequestID: contents.formatRequestID(1), Writer: "depot"}
		alter(&record)
		verifier := eventVerifier{workload: &contents, expectedWriter: "depot"}
		if isIntact := verifier.verifyRecord(&record).IsIntact; isIntact != (field == "") {
			t.Errorf("with field %q altered, IsIntact is %t", field, isIntact)
		}
	}
}
