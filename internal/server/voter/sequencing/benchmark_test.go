package sequencing

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// channelLog passes each batch to the indexer once and retains nothing.
type channelLog chan event.Batch

func (channelLog) LogPosition() event.LogPosition { return event.LogPosition{} }

func (l channelLog) ReadBatches(ctx context.Context, _ event.Index, _ int) ([]event.Batch, error) {
	select {
	case batch := <-l:
		return []event.Batch{batch}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (channelLog) IsCold(event.Offset) bool { return false }

func (channelLog) ReadForLookup(context.Context, event.Offset, event.Offset) ([]event.Batch, func(), error) {
	return nil, nil, errors.ErrUnsupported
}

// BenchmarkAppend sends new 522-byte appends from 64 goroutines to a log that commits at once.
func BenchmarkAppend(b *testing.B) {
	const connectionCount, burstLength = 64, 64
	log := make(channelLog, 1024)
	var pipeline *Pipeline
	pipeline, _ = runPipeline(b, Config{FS: vfs.OS, IndexDirectory: b.TempDir(), Log: log, Propose: func(batch event.Batch) bool {
		log <- batch
		pipeline.ApplyControl(node.Control{Kind: node.ControlCommit, LogPosition: batch.LogPosition()})
		return true
	}})
	first := event.BuildBatch(event.LogPosition{}, 1, 0, 0, nil)
	log <- first
	pipeline.ApplyControl(node.Control{Kind: node.ControlLead, LogPosition: first.LogPosition()})
	payload := make([]byte, 522)
	b.ReportAllocs()
	b.ResetTimer()
	var connections sync.WaitGroup
	for connection := range connectionCount {
		connections.Go(func() {
			var unanswered sync.WaitGroup
			callback := func(_ event.Receipt, err error) {
				if err != nil {
					b.Error(err)
				}
				unanswered.Done()
			}
			for start := connection * burstLength; start < b.N; start += connectionCount * burstLength {
				unanswered.Add(burstLength)
				deadline := time.Now().Add(time.Minute)
				for i := range burstLength {
					pipeline.Append(event.Append{RequestID: strconv.Itoa(1e18 + start + i), EventCount: 1, Payload: payload}, deadline, callback)
				}
				unanswered.Wait()
			}
		})
	}
	connections.Wait()
}
