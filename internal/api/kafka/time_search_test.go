package kafkaapi

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestSearchByTimeAgreesWithAScanOfTheWholeLog(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		log, start := servicetest.NewLog(), servicetest.StartTime.UnixMilli()
		var timestamps []int64
		var indexes []int32
		for index, lead := range rapid.SliceOfN(rapid.Int64Range(-30_000, 30_000), 0, 100).Draw(r, "leads in ms") {
			record := event.Record{Timestamp: event.Timestamp(servicetest.StartTime.Add(time.Duration(index) * time.Second).UnixNano())}
			if lead != 0 {
				record.ProducerTime = event.NewProducerTime(start + 1000*int64(index) + lead)
			}
			indexes = append(indexes, rapid.Int32Range(0, 2).Draw(r, "partition"))
			record.Topic, record.ProducerPartition = "scans", event.NewProducerPartition(indexes[index])
			request, err := event.NewAppend(fmt.Sprint(index), "", record.Event)
			requireNoError(t, err)
			log.CommitBatch(request)
			timestamps = append(timestamps, kafkarecord.GetTimestamp(&record))
		}
		conn := dialNewServer(t, newConfig(log))
		defer conn.Close()
		for _, timestamp := range rapid.SliceOfN(rapid.SampledFrom(append(slices.Clone(timestamps), start)), 5, 5).Draw(r, "times") {
			target := timestamp + rapid.Int64Range(0, 1).Draw(r, "increment")
			// The first result is that of the whole log.
			for i, found := range append(conn.listOffsets(event.WholeLogTopic, 1, target), conn.listOffsets("scans", 3, target)...) {
				expected := int64(-1)
				for offset, other := range slices.Backward(timestamps) {
					if other >= target && (i == 0 || indexes[offset] == found.Partition) {
						expected = int64(offset)
					}
				}
				if found.Offset != expected || expected >= 0 && found.Timestamp != timestamps[expected] {
					r.Fatalf("time %d got %+v, expected offset %d of %v", target, found, expected, timestamps)
				}
			}
		}
	})
}

// countingReader counts the events that it returns.
type countingReader struct {
	service.Reader
	eventCount atomic.Int64
}

func (r *countingReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	page, err := r.Reader.Read(ctx, request)
	r.eventCount.Add(int64(page.NextOffset - page.From))
	return page, err
}

func TestSearchByTimeReadsABoundedPartOfTheLog(t *testing.T) {
	log, target := servicetest.FillLog(t, 1000, 1, 1), servicetest.StartTime.Add(10*time.Second).UnixMilli()
	config, reader := newConfig(log), &countingReader{Reader: log}
	config.Backend.Reader = reader
	const maxEventCount = searchGrowthFactor + 1 // A read by time also checks the clocks of the preceding batch.
	if offset := dialNewServer(t, config).listOffsets(event.WholeLogTopic, 1, target)[0].Offset; offset != 10 || reader.eventCount.Load() > maxEventCount {
		t.Errorf("got offset %d after %d events, expected 10 after at most %d", offset, reader.eventCount.Load(), maxEventCount)
	}
}

func TestSearchByTimeReturnsAnEarlierOffsetAtItsByteLimit(t *testing.T) {
	const eventBytes, eventCount = 512 << 10, 612
	log := servicetest.NewLog()
	conn := dialNewServer(t, newConfig(log))
	commitEvents(t, log, "scans", 0, 1, 1)
	for range eventCount {
		commitEvents(t, log, "payments", 0, 1, eventBytes)
	}
	commitEvents(t, log, "scans", 1, 1, 1)
	if results := conn.listOffsets("scans", 2, 0); results[0].Offset != 0 || results[1].Offset < 1 || results[1].Offset > eventCount-90 {
		t.Errorf("got %+v, expected offset 0 and one from 1 to %d", results, eventCount-90)
	}
}

// blockingReader answers only leader reads.
type blockingReader struct{ service.Reader }

func (r blockingReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if request.Consistency == service.ConsistencyLeader {
		return r.Reader.Read(ctx, request)
	}
	<-ctx.Done()
	return service.Page{}, ctx.Err()
}

func TestSearchByTimeReturnsAnEarlierOffsetAtItsDeadline(t *testing.T) {
	log := servicetest.NewLog()
	config := newConfig(log)
	config.Backend.Reader = blockingReader{log}
	commitEvents(t, log, "payments", 0, 100, 1)
	commitEvents(t, log, "scans", 0, 1, 1)
	if offset := dialNewServer(t, config).listOffsets("scans", 1, 0)[0].Offset; offset < 0 || offset > 100 {
		t.Errorf("got offset %d, expected 0 to 100", offset)
	}
}
