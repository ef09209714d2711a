package feed

import (
	"context"
	"sync"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// streamBatches runs the reassembler's queries in parallel, and passes their batches to consume
// in log order. Queries continue while consume runs.
func streamBatches(ctx context.Context, reassembler *feedplan.Reassembler,
	readQuery func(context.Context, feedplan.Query) ([]event.Batch, error), consume func([]event.Batch) error,
) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan readResult, coldBatchBytes/feedplan.ChunkBytes)
	for !reassembler.IsDone() {
		if query, ok := reassembler.TakeQuery(); ok {
			readers.Go(func() {
				batches, err := readQuery(ctx, query)
				select {
				case results <- readResult{batches, err}:
				case <-ctx.Done():
				}
			})
			continue
		}
		// Waiting results are added first, so that TakeBatches can join them.
		if len(results) == 0 {
			batches, err := reassembler.TakeBatches()
			if err != nil {
				return err
			}
			if batches != nil {
				if err := consume(batches); err != nil {
					return err
				}
				continue
			}
		}
		select {
		case result := <-results:
			if result.err != nil {
				return result.err
			}
			reassembler.AddResult(result.batches)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
