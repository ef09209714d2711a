package readfilter

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// topicStartReader omits the batches before a topic's first offset, which may be years of the log, and trimmed ones without an event of the topic.
type topicStartReader struct {
	source  service.Reader
	support *service.ReadSupport
	filter  event.Filter
	// hasRead is true once a read has asked the registry. Later ones continue that read.
	hasRead bool
}

// SkipTrimmedRange takes the error of a read from offset from. If that is problem.Trimmed, and filter has a topic of which no trim has removed
// an event from there on, it returns the offset at which the read continues. The error is transient if only an unreachable leader could tell.
func SkipTrimmedRange(ctx context.Context, support *service.ReadSupport, filter event.Filter, from event.Offset, readError error) (event.Offset, error) {
	startOffset, isTrimmed := service.GetStartOffset(readError)
	if !isTrimmed || startOffset <= from || !filter.HasTopic() || support == nil || support.PartitionEnds == nil {
		return from, readError
	}
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	topic, err := support.Topics.GetTopic(ctx, filter.Topic)
	if err == nil && topic.FirstOffset >= startOffset {
		return topic.FirstOffset, nil
	}
	var results []service.TopicEnds
	if err == nil || errors.Is(err, problem.NotFound) {
		results, err = support.PartitionEnds.FindPartitionEnds(ctx, []string{filter.Topic})
	}
	switch {
	case err == nil && max(from, topic.FirstOffset) < results[0].GetFilterStart(filter.Partitions):
		return from, readError
	case err == nil && results[0].LogStart >= startOffset:
		return results[0].LogStart, nil
	}
	return from, problem.Errorf(problem.Lagging, "the log starts at offset %d, and no leader has confirmed whether topic %q has lost an event from offset %d on; retry, or read from the start",
		startOffset, filter.Topic, from)
}

// findStart returns from if the registry does not know the topic, or needs a leader that does not answer.
func (r *topicStartReader) findStart(ctx context.Context, from event.Offset) event.Offset {
	ctx, cancel := context.WithTimeout(ctx, topicLookupTimeout)
	defer cancel()
	if topic, err := r.support.Topics.GetTopic(ctx, r.filter.Topic); err == nil {
		return max(from, topic.FirstOffset)
	}
	return from
}

func (r *topicStartReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if !request.Since.IsZero() {
		return r.source.Read(ctx, request)
	}
	from := request.From
	if !r.hasRead {
		request.From, r.hasRead = r.findStart(ctx, from), true
	}
	for {
		page, err := r.source.Read(ctx, request)
		if err == nil {
			page.From = from
			return page, nil
		}
		if request.From, err = SkipTrimmedRange(ctx, r.support, r.filter, request.From, err); err != nil {
			return service.Page{}, err
		}
	}
}

func (r *topicStartReader) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	start := r.findStart(ctx, from)
	return &topicTail{Tail: r.source.OpenTail(ctx, start), ctx: ctx, reader: r, from: from, sourceOffset: start}
}

// topicTail replaces its source after a trim that has removed none of its events.
type topicTail struct {
	service.Tail
	ctx    context.Context
	reader *topicStartReader
	// from is the From of the next page, and sourceOffset that of the source's next page.
	from, sourceOffset event.Offset
}

func (t *topicTail) NextPage() (service.Page, error) {
	for {
		page, err := t.Tail.NextPage()
		if err == nil {
			page.From, t.from, t.sourceOffset = t.from, page.NextOffset, page.NextOffset
			return page, nil
		}
		if t.sourceOffset, err = SkipTrimmedRange(t.ctx, t.reader.support, t.reader.filter, t.sourceOffset, err); err != nil {
			return service.Page{}, err
		}
		t.Close()
		t.Tail = t.reader.source.OpenTail(t.ctx, t.sourceOffset)
	}
}
