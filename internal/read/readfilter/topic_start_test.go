package readfilter

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// trimmedLog refuses the reads below ends.LogStart, and is the leader for FindPartitionEnds.
type trimmedLog struct {
	service.Reader
	ends        service.TopicEnds
	leaderError error
}

func (l trimmedLog) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if request.From < l.ends.LogStart {
		return service.Page{}, problem.NewTrimmed(uint64(l.ends.LogStart))
	}
	return l.Reader.Read(ctx, request)
}

func (l trimmedLog) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	return service.TransformPages(l.Reader.OpenTail(ctx, from), func(page service.Page) (service.Page, error) {
		_, err := l.Read(ctx, service.ReadRequest{From: from, Limit: 1})
		return page, err
	})
}

func (l trimmedLog) FindPartitionEnds(context.Context, []string) ([]service.TopicEnds, error) {
	return []service.TopicEnds{l.ends}, l.leaderError
}

func TestReadersOfATopicGetTrimmedOnlyAfterALoss(t *testing.T) {
	const startOffset = 100
	source := servicetest.FillLog(t, startOffset, 1, 1)
	scan, _ := event.NewAppend("scan", "", event.Event{Topic: "scans", ProducerPartition: event.NewProducerPartition(0)})
	source.CommitBatch(scan)
	ends := service.TopicEnds{LogStart: startOffset, Partitions: []service.PartitionEnd{{StartOffset: 10}, {StartOffset: 20}}, HasStatedStarts: true}
	for _, test := range []struct {
		from                  event.Offset
		partitions            event.PartitionSet
		leaderError, expected error
	}{
		{from: 20},
		{from: 19, expected: problem.Trimmed},
		{from: 10, partitions: event.PartitionSet{Count: 2, Indexes: []event.Partition{0}}},
		{from: 10, partitions: event.PartitionSet{Count: 3, Indexes: []event.Partition{0}}, expected: problem.Trimmed},
		{from: 20, leaderError: problem.NoQuorum, expected: problem.Lagging},
	} {
		log := trimmedLog{source, ends, test.leaderError}
		support := &service.ReadSupport{Topics: oneTopicRegistry{}, PartitionEnds: log}
		request := service.ReadRequest{From: test.from, Limit: 10, Filter: event.Filter{Topic: "scans", Partitions: test.partitions}}
		checkPage := func(page service.Page) error {
			if offsets := listOffsets(t, page); page.From != test.from || !slices.Equal(offsets, []event.Offset{startOffset}) {
				t.Errorf("%+v: the page from %d has the offsets %v", test, page.From, offsets)
			}
			return io.EOF
		}
		page, readError := Read(t.Context(), NewSource(log, support, newMemory(budget.DefaultClientBytes), request), request)
		if readError == nil {
			_ = checkPage(page)
		}
		tailError := Tail(t.Context(), NewSource(log, support, newMemory(budget.DefaultClientBytes), request), request, checkPage)
		if errors.Is(tailError, io.EOF) {
			tailError = nil
		}
		if !errors.Is(readError, test.expected) || !errors.Is(tailError, test.expected) {
			t.Errorf("%+v: the read returned %v, and the tail %v", test, readError, tailError)
		}
	}
}

// searchedLog begins each search by time at the start of the log.
type searchedLog struct{ trimmedLog }

func (l searchedLog) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if !request.Since.IsZero() {
		request.From, request.Since = l.ends.LogStart, time.Time{}
	}
	return l.trimmedLog.Read(ctx, request)
}

func TestPeriodWhoseEndIsTrimmedEndsAtItsLastKnownBatch(t *testing.T) {
	log := servicetest.FillLog(t, 100, 1, 1)
	page, err := log.Read(t.Context(), service.ReadRequest{Limit: 2})
	if err != nil {
		t.Fatal(err)
	}
	page.NextOffset = 80 // The source has omitted the batches from offset 2 on.
	reader := untilReader{source: fixedReader{page: page}, log: searchedLog{trimmedLog{Reader: log, ends: service.TopicEnds{LogStart: 60}}}, until: servicetest.StartTime.Add(40 * time.Second)}
	if result, err := reader.Read(t.Context(), service.ReadRequest{}); err != nil || result.NextOffset != 2 || !result.IsUntilReached {
		t.Errorf("NextOffset is %d and IsUntilReached %t, expected 2 and true; error %v", result.NextOffset, result.IsUntilReached, err)
	}
}

func TestPeriodEndsAtTheStartOfTheLogOnlyIfNoLaterEventIsTrimmed(t *testing.T) {
	const startOffset = 60
	source := servicetest.FillLog(t, 100, 1, 1)
	page, err := source.Read(t.Context(), service.ReadRequest{From: startOffset - 1, Limit: 2})
	if err != nil {
		t.Fatal(err)
	}
	start := page.Batches[0].LogPosition()
	page.From, page.Batches = 2, page.Batches[1:] // The source has skipped the trimmed range.
	log := searchedLog{trimmedLog{Reader: source, ends: service.TopicEnds{LogStart: startOffset}}}
	for until, expected := range map[event.Timestamp]event.Offset{start.Timestamp: 2, start.Timestamp + 1: startOffset} {
		reader := untilReader{source: fixedReader{page: page}, log: log, until: until.Time(), getLogStart: func() event.LogPosition { return start }}
		if result, err := reader.Read(t.Context(), service.ReadRequest{}); err != nil || result.NextOffset != expected || !result.IsUntilReached {
			t.Errorf("NextOffset is %d and IsUntilReached %t, expected %d and true; error %v", result.NextOffset, result.IsUntilReached, expected, err)
		}
	}
}
