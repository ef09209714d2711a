package loadgen

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

// StopLoad ends the arrivals, and waits until every append has succeeded or failed.
func (g *Generator) StopLoad() {
	g.endTime.Store(int64(min(g.getEndTime(), clock.Now())))
	g.senders.Wait()
	g.stopProgress()
}

// Finish calls StopLoad, waits for the tailing readers, prints the figures, reads the log back and checks the
// record. outages are the intervals in which no majority existed.
//
// Violations and failed appends are in the Result, not in the error. An error means that the
// verification is incomplete; the Result then still has all figures and the violations found.
func (g *Generator) Finish(outages ...checker.Outage) (Result, error) {
	g.StopLoad()
	lastError := g.describeLastError()
	err := g.waitForTails()
	g.stopClients()
	record := g.collectRecord()
	record.Outages = outages
	result := g.buildResult(record)
	fmt.Fprintf(g.config.Progress, "%d acknowledged, %d failed; p50 %v, p99 %v, p99.9 %v, max %v; follower lag p99 %v\nverifying\n",
		result.AcknowledgedCount, result.FailedCount, result.P50, result.P99, result.P999, result.Max, result.FollowerLagP99)
	if !errors.Is(err, ErrNoLeaderRead) {
		var readError error
		record.Log, readError = g.readLog(context.Background())
		err = errors.Join(err, readError)
	}
	if record.Log != nil {
		result.TopicOffsets, result.VerifiedEventCount = record.Log.TopicOffsets, record.Log.Events.Len()
	}
	result.Violations = record.Check()
	result.IsVerified = err == nil && len(result.Violations) == 0
	if result.FailedCount > 0 {
		result.LastError = lastError
	}
	return result, err
}

// waitForTails returns once every tailing reader has reached the current end of the log.
func (g *Generator) waitForTails() error {
	endOffset, err := g.fetchEndOffset(g.ctx)
	for _, current := range g.readers {
		if err == nil && (current.kind == readerTail || current.kind == readerClientTail) {
			err = current.waitForOffset(g.ctx, endOffset, g.config.Timeout)
		}
	}
	return err
}

func (g *Generator) stopClients() {
	g.cancel()
	for _, current := range g.producers {
		if current.client != nil {
			current.client.Close()
		}
	}
	g.clients.Wait()
	closeShards(g.shards)
}

func closeShards(shards []*shard) {
	for _, s := range shards {
		s.close()
	}
}

func (g *Generator) collectRecord() *checker.Record {
	record := &checker.Record{Leaderships: g.leaderships, Predecessors: map[checker.AppendNumber]checker.AppendNumber{}}
	if g.config.IsMixed {
		record.ClockOrigin = event.Timestamp(time.Now().Add(-clock.Now().Sub(0)).UnixNano())
	}
	for _, current := range g.streams {
		record.Attempts.AddList(&current.attempts, 0)
		maps.Copy(record.Predecessors, current.predecessors)
	}
	for _, s := range g.shards {
		record.Attempts.AddList(&s.attempts, 0)
	}
	for _, current := range g.readers {
		record.Views = append(record.Views, &current.view)
	}
	return record
}
