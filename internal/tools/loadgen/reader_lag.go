package loadgen

import (
	"context"
	"slices"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/tools/checker"
	"github.com/quorlog/quorlog/internal/tools/clientconvert"
)

// StartClientTail adds a reader that tails from the current end of the log through a Go client
// with default settings, whose only configured server is address.
func (g *Generator) StartClientTail(ctx context.Context, address string) error {
	endOffset, err := g.fetchEndOffset(ctx)
	if err != nil {
		return err
	}
	tail := g.addReader(readerClientTail, []string{address})
	tail.nextOffset.Store(uint64(endOffset))
	g.clients.Go(func() {
		connection := g.newClient(client.Config{Servers: []string{address}})
		defer connection.Close()
		for isActive := true; isActive; isActive = notify.Sleep(g.ctx, redialDelay) {
			start := clock.Now()
			for page, err := range connection.TailPages(g.ctx, tail.getNextOffset()) {
				if err == nil {
					tail.recordClientPage(page, start)
				}
			}
		}
	})
	return nil
}

func (r *reader) recordClientPage(page client.Page, start clock.Instant) {
	read := checker.Read{Start: start, End: clock.Now(), From: page.Records[0].Offset, NextOffset: page.NextOffset}
	for i := range page.Records {
		read.Digest += checker.DigestRecord(clientconvert.ImportRecord(&page.Records[i]))
	}
	r.view.Reads.Add(read)
	r.nextOffset.Store(uint64(read.NextOffset))
}

// MeasureFollowerLag returns the longest time from the acknowledgement of an event in [start, end) to its
// arrival at a standard tailing reader, except at those that started on one of excludedAddresses.
func (t *Timeline) MeasureFollowerLag(start, end time.Duration, excludedAddresses []string) time.Duration {
	return t.measureWorstLag(start, end, func(current *reader) bool {
		return current.kind == readerTail && !slices.Contains(excludedAddresses, current.source.addresses[0])
	})
}

// MeasureClientTailLag is MeasureFollowerLag for the readers of StartClientTail.
func (t *Timeline) MeasureClientTailLag(start, end time.Duration) time.Duration {
	return t.measureWorstLag(start, end, func(current *reader) bool { return current.kind == readerClientTail })
}

func (t *Timeline) measureWorstLag(start, end time.Duration, isIncluded func(*reader) bool) (worstLag time.Duration) {
	firstOffset, endOffset := t.frontier.GetEndOffsetBefore(t.startTime.Add(start)), t.frontier.GetEndOffsetBefore(t.startTime.Add(end))
	for _, current := range t.readers {
		if !isIncluded(current) {
			continue
		}
		if current.getNextOffset() < endOffset {
			return infiniteLatency
		}
		for read := range current.view.Reads.All() {
			if offset := max(read.From, firstOffset); offset < min(read.NextOffset, endOffset) {
				acknowledgementTime, _ := t.frontier.FindTime(offset) // Every offset below endOffset has one.
				worstLag = max(worstLag, read.End.Sub(acknowledgementTime))
			}
		}
	}
	return worstLag
}
