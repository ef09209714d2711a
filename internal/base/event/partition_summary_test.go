package event

import (
	"fmt"
	"slices"
	"testing"
)

func newValidAppend(t testing.TB, requestID string, events ...Event) Append {
	request, err := NewAppend(requestID, "", events...)
	if err != nil {
		t.Fatal(err)
	}
	return request
}

func decodeSummary(t *testing.T, request Append) []TopicSummary {
	draft := UnencodedBatch{Appends: []Append{request}, FindPartitionCount: func(string) int { return 0 }}
	batch, err := ParseBatch(draft.Encode(CodecNone).AttachTo(LogPosition{}))
	if err != nil {
		t.Fatal(err)
	}
	if records, err := batch.AppendRecords(nil, 0, batch.EndOffset()); err != nil || len(records) != request.EventCount {
		t.Fatalf("the batch has %d records and the error %v, expected %d", len(records), err, request.EventCount)
	}
	var summary PartitionSummary
	if err := summary.Decode(batch); err != nil {
		t.Fatal(err)
	}
	return summary.Topics
}

func TestSummaryHasTheTopicsBeyondTheExtension(t *testing.T) {
	events := make([]Event, MaxAutomaticTopics+2)
	for i := range events {
		events[i] = Event{Topic: fmt.Sprint("topic-", i), ProducerPartition: NewProducerPartition(7)}
	}
	topics := decodeSummary(t, newValidAppend(t, "id", events...))
	for i := range events {
		if expected := []PartitionTally{{7, 1, uint32(i + 1)}}; topics[i].Topic != events[i].Topic || !slices.Equal(topics[i].Tallies, expected) {
			t.Fatalf("topic %d is %+v, expected %s with %v", i, topics[i], events[i].Topic, expected)
		}
	}
}

func TestSummaryThatExceedsTheBatchLimitIsOmitted(t *testing.T) {
	events := make([]Event, MaxAppendEvents)
	for i := range events {
		events[i] = Event{Topic: fmt.Sprintf("%0249d", i), Data: make([]byte, 150)}
	}
	if topics := decodeSummary(t, newValidAppend(t, "id", events...)); len(topics) > 0 {
		t.Errorf("the summary has %d topics, expected none", len(topics))
	}
}

// Only the directory is encoded. Each batch has 512 events of 256 bytes in two topics of 12 partitions.
func BenchmarkPartitionSummary(b *testing.B) {
	for _, workload := range []string{"keyed", "kafka"} {
		var appends []Append
		var events []Event
		for i := range 512 {
			added := Event{Topic: "scans", Key: fmt.Appendf(nil, "DE%010d", i*7919), Data: fmt.Appendf(nil, "%0256x", i*i*2654435761)}
			if i/16%4 == 0 || workload == "keyed" && i%7 == 0 {
				added.Topic = "payments"
			}
			if workload == "kafka" {
				added.ProducerPartition = NewProducerPartition(int32(i / 16 % 12))
			}
			if events = append(events, added); workload == "keyed" || len(events) == 16 {
				appends, events = append(appends, newValidAppend(b, fmt.Sprintf("%036d", i), events...)), nil
			}
		}
		for _, findCount := range []func(string) int{nil, func(string) int { return 12 }} {
			b.Run(fmt.Sprintf("%s/summary=%t", workload, findCount != nil), func(b *testing.B) {
				draft := UnencodedBatch{Appends: appends, FindPartitionCount: findCount}
				var encoder directoryEncoder
				var directory []byte
				for b.Loop() {
					directory = encoder.appendDirectory(directory[:0], &draft, nil, 0, 0, false)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/512, "ns/event")
				b.ReportMetric(float64(len(directory)), "bytes/directory")
			})
		}
	}
}
