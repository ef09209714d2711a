package kafkaapi

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/kafkarecord"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/servicetest"
)

func TestSearchByTimeAgreesWithAScanOfTheWholeLog(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		log, start := servicetest.NewLog(), servicetest.StartTime.UnixMilli()
		var timestamps []int64
		for index, lead := range rapid.SliceOfN(rapid.Int64Range(-30_000, 30_000), 0, 100).Draw(r, "leads in ms") {
			record := event.Record{Timestamp: event.Timestamp(servicetest.StartTime.Add(time.Duration(index) * time.Second).UnixNano())}
			if lead != 0 {
				record.ProducerTime = event.NewProducerTime(start + 1000*int64(index) + lead)
			}
			request, err := event.NewAppend(fmt.Sprint(index), "", record.Event)
			requireNoError(t, err)
			log.CommitBatch(request)
			timestamps = append(timestamps, kafkarecord.GetTimestamp(&record))
		}
		searcher := &server{Config: newConfig(log)}
		for _, timestamp := range append(slices.Clone(timestamps), start) {
			for _, target := range []int64{timestamp, timestamp + 1} {
				expected := slices.IndexFunc(timestamps, func(other int64) bool { return other >= target })
				if offset, found, err := searcher.searchByTime(t.Context(), target); err != nil || offset != int64(expected) || offset >= 0 && found != timestamps[offset] {
					r.Fatalf("time %d got offset %d, time %d and error %v; expected offset %d of %v", target, offset, found, err, expected, timestamps)
				}
			}
		}
	})
}

// countingReader counts the events that it returns.
type countingReader struct {
	service.Reader
	eventCount int
}

func (r *countingReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	page, err := r.Reader.Read(ctx, request)
	r.eventCount += int(page.NextOffset - page.From)
	return page, err
}

func TestSearchByTimeReadsABoundedPartOfTheLog(t *testing.T) {
	const eventBytes, eventCount = 512 << 10, maxSearchBytes/(512<<10) + 100
	lateLog := servicetest.NewLog()
	for index := range eventCount {
		request, err := event.NewAppend(fmt.Sprint(index), "", event.Event{Data: make([]byte, eventBytes), ProducerTime: event.NewProducerTime(1)})
		requireNoError(t, err)
		lateLog.CommitBatch(request)
	}
	target := servicetest.StartTime.Add(10 * time.Second).UnixMilli()
	for log, maxEventCount := range map[*servicetest.Log]int{servicetest.FillLog(t, 1000, 1, 1): searchGrowthFactor, lateLog: eventCount - 90} {
		config, reader := newConfig(log), &countingReader{Reader: log}
		config.Backend.Reader = reader
		if offset, _, err := (&server{Config: config}).searchByTime(t.Context(), target); err != nil || offset < 10 || reader.eventCount > maxEventCount {
			t.Errorf("got offset %d and error %v after %d events, expected at least 10 after at most %d", offset, err, reader.eventCount, maxEventCount)
		}
	}
}
