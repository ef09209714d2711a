package archive

import (
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/feedplan"
	"github.com/quorlog/quorlog/internal/notify"
)

const (
	// scanAheadCount is the number of objects that ScanBatches downloads at once.
	scanAheadCount = 8
	// A scan takes hours, so it outlasts an outage of about two minutes.
	scanAttemptCount = 8
)

// scanObject reads and verifies a whole object from the store.
func (r *Reader) scanObject(ctx context.Context, object Reference, isPaced bool, visit func([]event.Batch)) error {
	index, err := r.fetchIndex(ctx, object)
	if err != nil {
		return err
	}
	download := startTransfer(ctx)
	defer download.finish()
	if isPaced {
		download.bytesPerSecond = index.chooseTransferRate()
	}
	body, err := r.store.OpenRange(download.ctx, object.GetKey(), object.IndexBytes, index.getLastBlock().getEndPosition())
	if err != nil {
		return classifyReadError(r.store, object.GetKey(), err)
	}
	defer body.Close()
	source := download.wrapReader(body)
	for _, current := range index.blocks {
		contents := make([]byte, current.length)
		if _, err := io.ReadFull(source, contents); err != nil {
			return classifyReadError(r.store, object.GetKey(), err)
		}
		batches, err := current.parseBatches(contents)
		if err != nil {
			return newDamageError(object.GetKey(), err)
		}
		visit(batches)
	}
	return nil
}

// objectCheck returns ErrDamaged for an object that fails it, and other errors for an outage.
type objectCheck = func(context.Context, Reference) error

// verifyObject checks every byte, at a rate that leaves the link to the log.
func (r *Reader) verifyObject(ctx context.Context, object Reference) error {
	return r.scanObject(ctx, object, true, func([]event.Batch) {})
}

// probeObject checks only that the store has the object's index and its last byte.
func (r *Reader) probeObject(ctx context.Context, object Reference) error {
	index, err := r.fetchIndex(ctx, object)
	if err == nil {
		_, err = r.readRange(ctx, object.GetKey(), object.IndexBytes+index.getLastBlock().getEndPosition()-1, 1)
	}
	return err
}

// ScanBatches passes every archived batch to consume, in order.
func (r *Reader) ScanBatches(ctx context.Context, catalog Catalog, consume func([]event.Batch) error) error {
	group, ctx := errgroup.WithContext(ctx)
	downloads := make(chan chan []event.Batch, scanAheadCount-1)
	group.Go(func() error {
		defer close(downloads)
		for last := (Reference{}); last != catalog.GetLast(); {
			found, err := retryRead(ctx, func() (span, error) { return r.findObject(ctx, catalog, feedplan.AtIndex(last.End.Index+1)) })
			if err != nil {
				return err
			}
			download := make(chan []event.Batch, 1)
			select {
			case downloads <- download:
			case <-ctx.Done():
				return ctx.Err()
			}
			group.Go(func() error { return r.downloadObject(ctx, found.last, download) })
			last = found.last
		}
		return nil
	})
	group.Go(func() error {
		for download := range downloads {
			select {
			case batches := <-download:
				if err := consume(batches); err != nil {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	return group.Wait()
}

func (r *Reader) downloadObject(ctx context.Context, object Reference, result chan<- []event.Batch) error {
	batches, err := retryRead(ctx, func() (batches []event.Batch, err error) {
		err = r.scanObject(ctx, object, false, func(read []event.Batch) { batches = append(batches, read...) })
		return batches, err
	})
	if err == nil {
		result <- batches
	}
	return err
}

// retryRead also repeats a read that found damage, once, because damage in transit looks the same.
func retryRead[T any](ctx context.Context, read func() (T, error)) (T, error) {
	for attempt := 1; ; attempt++ {
		result, err := read()
		if err == nil || attempt == scanAttemptCount || attempt > 1 && errors.Is(err, ErrDamaged) || !notify.Sleep(ctx, time.Second<<attempt/2) {
			return result, err
		}
	}
}
