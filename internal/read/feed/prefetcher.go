package feed

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// prefetcher reads a replaying reader's next page while it processes the current one.
type prefetcher struct {
	budget   *semaphore.Weighted
	readSpan func(context.Context, offsetSpan) ([]event.Batch, error)

	mutex sync.Mutex
	pages map[offsetSpan]*prefetchedPage
}

type prefetchedPage struct {
	// batches may be read once done is closed. It is nil if the read failed.
	batches []event.Batch
	done    chan struct{}
	discard context.CancelFunc
}

// startSpan begins to read span in the background, if the budget allows. The read outlives ctx.
func (p *prefetcher) startSpan(ctx context.Context, span offsetSpan) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pages[span] != nil || !p.budget.TryAcquire(pageBytes) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), prefetchLifetime)
	page := &prefetchedPage{done: make(chan struct{}), discard: cancel}
	p.pages[span] = page
	go func() {
		page.batches, _ = p.readSpan(ctx, span) // takeSpan repeats a failed read and reports its error.
		close(page.done)
		<-ctx.Done()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.pages, span)
		p.budget.Release(pageBytes)
	}()
}

// takeSpan returns the result of readSpan, from a prefetched page if there is one.
func (p *prefetcher) takeSpan(ctx context.Context, span offsetSpan) ([]event.Batch, error) {
	p.mutex.Lock()
	page := p.pages[span]
	p.mutex.Unlock()
	if page != nil {
		if !notify.Wait(ctx, page.done) {
			return nil, ctx.Err()
		}
		if page.discard(); page.batches != nil {
			return page.batches, nil
		}
	}
	return p.readSpan(ctx, span)
}
