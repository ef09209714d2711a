package readfilter

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// topicStartReader omits the batches before a topic's first offset, which may be years of the log.
type topicStartReader struct {
	source service.Reader
	topics service.TopicRegistry
	name   string
	// hasRead is true once a read has asked the registry. Later ones continue that read.
	hasRead bool
}

// findStart returns from if the registry does not know the topic, or needs a leader that does not answer.
func (r *topicStartReader) findStart(ctx context.Context, from event.Offset) event.Offset {
	ctx, cancel := context.WithTimeout(ctx, topicLookupTimeout)
	defer cancel()
	if topic, err := r.topics.GetTopic(ctx, r.name); err == nil {
		return max(from, topic.FirstOffset)
	}
	return from
}

func (r *topicStartReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if r.hasRead || !request.Since.IsZero() {
		return r.source.Read(ctx, request)
	}
	from := request.From
	request.From, r.hasRead = r.findStart(ctx, from), true
	page, err := r.source.Read(ctx, request)
	page.From = from
	return page, err
}

func (r *topicStartReader) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	return service.TransformPages(r.source.OpenTail(ctx, r.findStart(ctx, from)), func(page service.Page) (service.Page, error) {
		page.From, from = from, page.NextOffset
		return page, nil
	})
}
