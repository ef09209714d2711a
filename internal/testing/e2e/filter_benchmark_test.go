package e2e

import (
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

// BenchmarkFilter reads a log of JSON events from a follower, and checks the number of matches.
func BenchmarkFilter(b *testing.B) {
	const eventCount, eventsPerAppend = 500_000, 100
	cluster := startCluster(b)
	source, err := loadgen.NewAppendSource(loadgen.PayloadJSON)
	requireNoError(b, err)
	producer := connectToMember(b, cluster.GetMember("gateway-1")).NewProducer(client.ProducerConfig{})
	for number := range eventCount / eventsPerAppend {
		appends := make([]event.Append, eventsPerAppend)
		source.FillAppends(appends)
		var events []client.Event
		for record, err := range event.BuildBatch(event.LogPosition{}, 1, 0, 0, appends).Records(0, eventsPerAppend) {
			requireNoError(b, err)
			key := fmt.Appendf(nil, "depot-%02d", record.Offset)
			events = append(events, client.Event{Data: record.Data, Key: key, Headers: []client.Header{{Name: "origin", Value: key}}})
		}
		requireNoError(b, producer.Append(b.Context(), fmt.Sprint(number), nil, events...))
	}
	requireNoError(b, producer.Close(b.Context()))
	reader := connectToMember(b, cluster.GetMember("follower-1"))
	for _, variant := range []struct {
		prefix  string
		percent int
	}{{"", 100}, {"depot", 100}, {"depot-1", 10}, {"depot-11", 1}, {"none", 0}} {
		b.Run("prefix="+variant.prefix, func(b *testing.B) {
			for b.Loop() {
				request, matchCount := client.ReadRequest{Limit: 10_000, Filter: client.Filter{KeyPrefix: []byte(variant.prefix)}}, 0
				for request.From < eventCount {
					page, err := reader.Read(b.Context(), request)
					requireNoError(b, err)
					request.From, matchCount = page.NextOffset, matchCount+len(page.Records)
				}
				if expected := eventCount * variant.percent / 100; matchCount != expected {
					b.Fatalf("%d events match, expected %d", matchCount, expected)
				}
			}
			b.ReportMetric(float64(b.N*eventCount)/b.Elapsed().Seconds(), "scanned/s")
		})
	}
}
