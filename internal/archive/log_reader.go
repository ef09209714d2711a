package archive

import (
	"context"
	"math"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// LogReader returns a non-empty prefix of the batches after index after, through index through.
type LogReader func(ctx context.Context, after, through event.Index) ([]event.Batch, error)

func newLogReader(voter Voter) LogReader {
	return func(ctx context.Context, after, through event.Index) ([]event.Batch, error) {
		return readLog(ctx, voter, nil, after, through, math.MaxInt)
	}
}

// readLog extends batches, which follow index after, through index through or to about maxBytes.
func readLog(ctx context.Context, voter Voter, batches []event.Batch, after, through event.Index, maxBytes int) ([]event.Batch, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	isComplete := func(byteCount int) bool { return after+event.Index(len(batches)) >= through || byteCount >= maxBytes }
	for byteCount := feedplan.CountBytes(batches); !isComplete(byteCount); {
		read, err := voter.ReadBatches(ctx, after+event.Index(len(batches))+1, min(logReadBytes, maxBytes))
		if err != nil {
			return nil, err
		}
		for ; len(read) > 0 && !isComplete(byteCount); read = read[1:] {
			batches, byteCount = append(batches, read[0]), byteCount+len(read[0])
		}
	}
	return batches, nil
}
