package readfilter

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// topicStartReader omits the batches before a topic's first offset, which may be years of the log, and all events of a deleted topic.
type topicStartReader struct {
	source service.Reader
	topics service.TopicView
	name   string
	// hasRead is true once a read has looked for an unknown topic. Later ones continue that read.
	hasRead bool
	// generation is from the last confirmStart. pageGeneration is that of the first read with batches, once hasPage.
	generation, pageGeneration uint64
	hasPage                    bool
}

// findStart returns from if the member does not know the topic. Only confirmStart makes the result exact.
func (r *topicStartReader) findStart(ctx context.Context, from event.Offset) event.Offset {
	topic, isKnown := r.topics.PeekTopic(r.name)
	if !isKnown && !r.hasRead {
		ctx, cancel := context.WithTimeout(ctx, topicLookupTimeout)
		defer cancel()
		_ = r.topics.RefreshTopics(ctx) // The read needs no leader.
		topic, _ = r.topics.PeekTopic(r.name)
	}
	r.hasRead = true
	return max(from, topic.FirstOffset)
}

// confirmStart follows the read of page. It returns the offset that follows the topic's deleted events, or 0.
func (r *topicStartReader) confirmStart(ctx context.Context, page *service.Page) (event.Offset, error) {
	if topic, _ := r.topics.PeekTopic(r.name); topic.IsVersioned {
		return 0, nil
	}
	isCurrent, err := r.topics.RenewTopics(ctx)
	if err == nil && !isCurrent && page.IsLeaderRead {
		err = r.topics.RefreshTopics(ctx) // A leader has just confirmed the page, so it may only be slow.
	}
	topic, _ := r.topics.PeekTopic(r.name)
	if r.generation = topic.Generation; topic.Generation > 0 {
		return topic.FirstOffset, err
	}
	return 0, err
}

// checkPage takes the result of a read from offset from. It returns the offset from which that must be repeated, or 0.
func (r *topicStartReader) checkPage(ctx context.Context, from event.Offset, page *service.Page, readError error) (event.Offset, error) {
	if _, isTrimmed := service.GetStartOffset(readError); !isTrimmed && (readError != nil || len(page.Batches) == 0) {
		return 0, readError
	}
	switch start, err := r.confirmStart(ctx, page); {
	case err != nil:
		return 0, err
	case start > from:
		return start, nil
	}
	return 0, readError
}

func (r *topicStartReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	from, hasSince := request.From, !request.Since.IsZero()
	if !hasSince {
		request.From = r.findStart(ctx, from)
	}
	for {
		page, err := r.source.Read(ctx, request)
		if err != nil && !request.Since.IsZero() {
			return page, err
		}
		start, err := r.checkPage(ctx, max(request.From, page.From), &page, err)
		if err == nil && start == 0 && len(page.Batches) > 0 {
			err = r.checkGeneration()
		}
		switch {
		case err != nil:
			return service.Page{}, err
		case start == 0 && hasSince:
			return page, nil
		case start == 0:
			page.From = from
			return page, nil
		}
		request.From, request.Since, request.Wait = start, time.Time{}, 0
	}
}

// checkGeneration ends a filtered page before it would have events of two generations.
func (r *topicStartReader) checkGeneration() error {
	if !r.hasPage {
		r.hasPage, r.pageGeneration = true, r.generation
	}
	if r.generation != r.pageGeneration {
		return problem.Errorf(problem.Lagging, "topic %q was deleted during the read; retry", r.name)
	}
	return nil
}

func (r *topicStartReader) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	start := r.findStart(ctx, from)
	return &topicTail{ctx: ctx, reader: r, source: r.source.OpenTail(ctx, start), from: from, sourceOffset: start}
}

// topicTail skips the rest of a topic that is deleted while it is read.
type topicTail struct {
	ctx    context.Context
	reader *topicStartReader
	source service.Tail
	// from is the From of the next page, and sourceOffset that of the next page of source.
	from, sourceOffset event.Offset
}

func (t *topicTail) NextPage() (service.Page, error) {
	for {
		page, err := t.source.NextPage()
		start, err := t.reader.checkPage(t.ctx, t.sourceOffset, &page, err)
		if err != nil {
			return service.Page{}, err
		} else if start == 0 {
			page.From, t.from, t.sourceOffset = t.from, page.NextOffset, page.NextOffset
			return page, nil
		}
		t.source.Close()
		t.source, t.sourceOffset = t.reader.source.OpenTail(t.ctx, start), start
	}
}

func (t *topicTail) Close() { t.source.Close() }
