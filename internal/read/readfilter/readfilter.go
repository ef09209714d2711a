// Package readfilter applies an event.Filter and an end time to the reads and tails of a service.Reader.
package readfilter

import (
	"cmp"
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// Read is reader.Read that honours request.Filter. request.Limit counts matching events, and
// request.Wait applies to the first of them. reader is, or wraps, the result of NewSource.
func Read(ctx context.Context, reader service.Reader, request service.ReadRequest) (service.Page, error) {
	waitEnd := time.Now().Add(request.Wait)
	source, err := reader.Read(ctx, request)
	if err != nil || request.Filter.IsZero() {
		return source, err
	}
	builder := newPageBuilder(source, request.Filter, request.Limit)
	for {
		if err := builder.scanPage(source); err != nil {
			return service.Page{}, err
		}
		next := service.ReadRequest{
			From: builder.NextOffset, Limit: min(request.Limit*scanGrowthFactor, service.MaxPageEvents),
			Consistency: service.ConsistencyFollower, MinEndOffset: builder.EndOffset,
		}
		if builder.matchCount == 0 {
			next.Wait = max(time.Until(waitEnd), 0)
		}
		isAtEnd := source.From == source.NextOffset || builder.IsUntilReached || builder.NextOffset >= builder.EndOffset && next.Wait == 0
		if isAtEnd || builder.isFull() || builder.scannedBytes >= maxScanBytes || time.Since(waitEnd) >= maxScanDuration {
			break
		}
		// After an error the progress so far is still a correct answer.
		request = next
		if source, err = reader.Read(ctx, request); err != nil {
			break
		}
	}
	return builder.finishPage(), nil
}

// Tail passes the pages of a tail of reader to deliver, with only the events that match request.Filter. While none does, it delivers
// pages without events whose NextOffset advances. It returns nil only at request.Until.
// The memory of a page's Selection is reused once deliver has returned nil.
func Tail(ctx context.Context, reader service.Reader, request service.ReadRequest, deliver func(service.Page) error) error {
	from, filter := request.From, request.Filter
	if filter.IsZero() {
		return service.DeliverPages(reader.OpenTail(ctx, from), deliver)
	}
	var deliveryTime time.Time
	// A reader that stops at the end that the log had at first needs that position at once.
	var firstEndOffset event.Offset
	return service.DeliverPages(reader.OpenTail(ctx, from), func(source service.Page) error {
		isIdle := source.From == source.NextOffset
		firstEndOffset = cmp.Or(firstEndOffset, source.EndOffset)
		for {
			builder := newPageBuilder(source, filter, service.MaxPageEvents)
			if err := builder.scanPage(source); err != nil {
				return err
			}
			reachesFirstEnd := from < firstEndOffset && builder.NextOffset >= firstEndOffset
			if builder.matchCount > 0 || isIdle || reachesFirstEnd || time.Since(deliveryTime) >= positionInterval {
				builder.From, from, deliveryTime = from, builder.NextOffset, time.Now()
				if err := deliver(builder.finishPage()); err != nil {
					return err
				}
			}
			recycleBuffer(builder.Selection.Encoded)
			if source.From = builder.NextOffset; source.From == source.NextOffset {
				return nil
			}
		}
	})
}

// maxPrefixBytes bounds the offset, timestamp, request ID, append position, topic, partition, writer and version that each selected event repeats.
const maxPrefixBytes = 57 + event.MaxRequestIDBytes + event.MaxTopicBytes + event.MaxWriterBytes

// BoundSelectionBytes returns an upper bound on the length of a selection that has at most
// previousBytes, after events of source are added to it.
func BoundSelectionBytes(previousBytes int, source service.Page) int {
	addedBytes := source.CountUncompressedBytes()
	for _, batch := range source.Batches {
		addedBytes += batch.EventCount() * maxPrefixBytes
	}
	return min(previousBytes+addedBytes, maxSelectionBytes+maxPrefixBytes+event.MaxEventBytes)
}

// pageBuilder fills one filtered page.
type pageBuilder struct {
	service.Page
	filter                          event.Filter
	limit, matchCount, scannedBytes int
	// logPositionBatch is the batch at Selection.LogPosition, and matchEndOffset follows the last selected event.
	logPositionBatch event.Batch
	matchEndOffset   event.Offset
}

func newPageBuilder(first service.Page, filter event.Filter, limit int) *pageBuilder {
	page := service.Page{Selection: new(event.Selection), From: first.From, NextOffset: first.From, EndOffset: first.EndOffset, IsLeaderRead: first.IsLeaderRead}
	return &pageBuilder{Page: page, filter: filter, limit: limit}
}

// finishPage sets Selection.LogPositionAppend, which most pages of a tail do not need, because they are not delivered.
func (b *pageBuilder) finishPage() service.Page {
	b.Selection.LogPositionAppend = event.NewLogPositionAppend(b.logPositionBatch)
	b.Selection.LogPositionAppend.IsSelected = b.logPositionBatch != nil && b.matchEndOffset > b.Selection.LogPositionAppend.Offset && b.matchEndOffset <= b.logPositionBatch.EndOffset()
	return b.Page
}

func (b *pageBuilder) isFull() bool {
	return b.matchCount >= b.limit || len(b.Selection.Encoded) >= maxSelectionBytes
}

// scanPage advances NextOffset to the end of source, or until the page is full.
func (b *pageBuilder) scanPage(source service.Page) error {
	b.EndOffset = max(b.EndOffset, source.EndOffset)
	b.NextOffset = source.NextOffset
	previousBytes := len(b.Selection.Encoded)
	for record, err := range source.IterateMatches(b.filter) {
		if err != nil {
			return err
		}
		if selected := b.Selection.Encoded; cap(selected)-len(selected) < record.Size()+maxPrefixBytes {
			b.growSelection(previousBytes, source, record)
		}
		b.Selection.Add(record)
		b.matchEndOffset = record.Offset + 1
		if b.matchCount++; b.isFull() {
			b.NextOffset = record.Offset + 1
			break
		}
	}
	b.IsUntilReached = source.IsUntilReached && b.NextOffset == source.NextOffset
	for _, batch := range source.Batches {
		if b.scannedBytes += batch.UncompressedLength(); batch.EventCount() > 0 {
			b.Selection.LogPosition, b.logPositionBatch = batch.LogPosition(), batch
		}
	}
	return nil
}

// growSelection makes room for record, and for what the rest of source is expected to add. The selection had
// previousBytes before source. With only append's growth, each selected byte would be copied five times.
func (b *pageBuilder) growSelection(previousBytes int, source service.Page, record *event.RecordView) {
	selected, expectedBytes := b.Selection.Encoded, 0.0
	if sampleBytes := len(selected) - previousBytes; sampleBytes > 0 {
		expectedBytes = min(float64(sampleBytes)*float64(source.NextOffset-record.Offset)/float64(record.Offset-source.From),
			float64(len(selected)/b.matchCount*(b.limit-b.matchCount)))
	}
	b.Selection.Encoded = growBuffer(selected, min(len(selected)+record.Size()+maxPrefixBytes+int(expectedBytes), BoundSelectionBytes(previousBytes, source)))
}
