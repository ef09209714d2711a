package feed

import (
	"context"
	"sync"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

type queryReader func(context.Context, feedplan.Query) ([]event.Batch, error)

// batchStream runs a reassembler's queries in parallel, and returns their batches in log order. Queries continue between the calls of takeBatches.
type batchStream struct {
	ctx         context.Context
	cancel      context.CancelFunc
	reassembler *feedplan.Reassembler
	readQuery   queryReader
	readers     sync.WaitGroup
	results     chan readResult
}

func openBatchStream(ctx context.Context, reassembler *feedplan.Reassembler, readQuery queryReader) *batchStream {
	ctx, cancel := context.WithCancel(ctx)
	return &batchStream{ctx: ctx, cancel: cancel, reassembler: reassembler, readQuery: readQuery, results: make(chan readResult, coldBatchBytes/feedplan.ChunkBytes)}
}

// close cancels the running queries, and waits for them.
func (s *batchStream) close() {
	s.cancel()
	s.readers.Wait()
}

// takeBatches returns nil once the reassembler is done.
func (s *batchStream) takeBatches() ([]event.Batch, error) {
	for !s.reassembler.IsDone() {
		if query, ok := s.reassembler.TakeQuery(); ok {
			s.readers.Go(func() { s.runQuery(query) })
			continue
		}
		// Waiting results are added first, so that TakeBatches can join them.
		if len(s.results) == 0 {
			if batches, err := s.reassembler.TakeBatches(); batches != nil || err != nil {
				return batches, err
			}
		}
		select {
		case result := <-s.results:
			if result.err != nil {
				return nil, result.err
			}
			s.reassembler.AddResult(result.batches)
		case <-s.ctx.Done():
			return nil, s.ctx.Err()
		}
	}
	return nil, nil
}

func (s *batchStream) runQuery(query feedplan.Query) {
	batches, err := s.readQuery(s.ctx, query)
	select {
	case s.results <- readResult{batches, err}:
	case <-s.ctx.Done():
	}
}

// streamBatches passes all batches of a batchStream to consume.
func streamBatches(ctx context.Context, reassembler *feedplan.Reassembler, readQuery queryReader, consume func([]event.Batch) error) error {
	stream := openBatchStream(ctx, reassembler, readQuery)
	defer stream.close()
	for {
		batches, err := stream.takeBatches()
		if err != nil || batches == nil {
			return err
		}
		if err := consume(batches); err != nil {
			return err
		}
	}
}
