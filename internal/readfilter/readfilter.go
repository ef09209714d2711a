// Package readfilter applies an event.Filter to the reads and tails of a service.Reader.
package readfilter

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	// maxScanBytes and maxScanDuration bound one read's work, in uncompressed batches and in
	// time beyond its wait. The reader continues from the position that it reached.
	maxScanBytes    = 32 << 20
	maxScanDuration = 500 * time.Millisecond
	// maxSelectionBytes ends a page. Its last event may exceed it.
	maxSelectionBytes = 1 << 20
	// scanGrowthFactor multiplies the event limit from each underlying read to the next, so that
	// a read of one matching event stays small.
	scanGrowthFactor = 8
	// positionInterval is the least time between a tail's pages without events.
	positionInterval = 250 * time.Millisecond
)

// Read is reader.Read that honours request.Filter. request.Limit counts matching events, and
// request.Wait applies to the first of them.
func Read(ctx context.Context, reader service.Reader, request service.ReadRequest) (service.Page, error) {
	waitEnd := time.Now().Add(request.Wait)
	source, err := reader.Read(ctx, request)
	if err != nil || request.Filter.IsZero() {
		return source, err
	}
	builder := newPageBuilder(source, request.Filter, request.Limit)
	for source.From < source.NextOffset {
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
		isAtEnd := builder.NextOffset >= builder.EndOffset && next.Wait == 0
		if isAtEnd || builder.isFull() || builder.scannedBytes >= maxScanBytes || time.Since(waitEnd) >= maxScanDuration {
			break
		}
		// After an error the progress so far is still a correct answer.
		request = next
		if source, err = reader.Read(ctx, request); err != nil {
			break
		}
	}
	return builder.Page, nil
}

// Tail is reader.Tail with only the events that match filter. While none does, it delivers
// pages without events whose NextOffset advances.
func Tail(ctx context.Context, reader service.Reader, from event.Offset, filter event.Filter, deliver func(service.Page) error) error {
	if filter.IsZero() {
		return reader.Tail(ctx, from, deliver)
	}
	var deliveryTime time.Time
	return reader.Tail(ctx, from, func(source service.Page) error {
		isIdle := source.From == source.NextOffset
		for {
			builder := newPageBuilder(source, filter, service.MaxPageEvents)
			if err := builder.scanPage(source); err != nil {
				return err
			}
			if builder.matchCount > 0 || isIdle || time.Since(deliveryTime) >= positionInterval {
				builder.From, from, deliveryTime = from, builder.NextOffset, time.Now()
				if err := deliver(builder.Page); err != nil {
					return err
				}
			}
			if source.From = builder.NextOffset; source.From == source.NextOffset {
				return nil
			}
		}
	})
}

// BoundSelectionBytes returns an upper bound on the length of a selection that has at most
// previousBytes, after events of source are added to it.
func BoundSelectionBytes(previousBytes int, source service.Page) int {
	// Each selected event repeats its offset, its timestamp and its request ID.
	const maxPrefixBytes = 20 + event.MaxRequestIDBytes
	addedBytes := source.CountUncompressedBytes() + int(source.NextOffset-source.From)*maxPrefixBytes
	return min(previousBytes+addedBytes, maxSelectionBytes+maxPrefixBytes+event.MaxEventBytes)
}

// pageBuilder fills one filtered page.
type pageBuilder struct {
	service.Page
	filter                          event.Filter
	limit, matchCount, scannedBytes int
}

func newPageBuilder(first service.Page, filter event.Filter, limit int) *pageBuilder {
	page := service.Page{Selection: new(event.Selection), From: first.From, NextOffset: first.From, EndOffset: first.EndOffset, IsLeaderRead: first.IsLeaderRead}
	return &pageBuilder{Page: page, filter: filter, limit: limit}
}

func (b *pageBuilder) isFull() bool {
	return b.matchCount >= b.limit || len(b.Selection.Encoded) >= maxSelectionBytes
}

// scanPage advances NextOffset to the end of source, or until the page is full.
func (b *pageBuilder) scanPage(source service.Page) error {
	b.EndOffset = max(b.EndOffset, source.EndOffset)
	for record, err := range source.IterateViews() {
		if err != nil {
			return err
		}
		if b.NextOffset++; b.filter.Matches(record) {
			b.Selection.Add(record)
			if b.matchCount++; b.isFull() {
				break
			}
		}
	}
	for _, batch := range source.Batches {
		if b.scannedBytes += batch.UncompressedLength(); batch.EventCount() > 0 {
			b.Selection.Tip = batch.Tip()
		}
	}
	return nil
}
