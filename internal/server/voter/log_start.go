package voter

import (
	"context"
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// maxTrimCheckInterval bounds the time between two checks of waitForEarlierTrims.
const maxTrimCheckInterval = 250 * time.Millisecond

func (t *tieredLog) getTrim() logstate.Trim {
	if trim := t.trim.Load(); trim != nil {
		return *trim
	}
	return logstate.Trim{}
}

// getLogStart returns the last trimmed batch, or zero.
func (t *tieredLog) getLogStart() event.LogPosition { return t.getTrim().Last }

// followTrims passes on each trim of the replicated state until ctx ends. It first compares that state with the committed log,
// because a checkpoint from a copy of the cluster could have a trim that this cluster never made.
func (t *tieredLog) followTrims(ctx context.Context) {
	c := t.consensus
	for {
		var trim logstate.Trim
		var statePosition event.LogPosition
		if c.state.WaitUntil(ctx, func(machine *logstate.Machine) bool {
			trim, statePosition = machine.GetTrim(), machine.LogPosition()
			return trim.Last.Index > t.getLogStart().Index
		}) != nil {
			return
		}
		readCtx, cancel := context.WithTimeout(ctx, planInterval)
		committed, err := c.log.AwaitLogPosition(readCtx, statePosition.Index)
		if cancel(); err != nil || committed != statePosition {
			if !notify.Sleep(ctx, healthInterval) {
				return
			}
			continue
		}
		c.pipeline.SetStart(trim.Last)
		t.host.Uplink.ObserveLogStart(trim.Last)
		t.trim.Store(&trim)
		c.state.RequestCheckpoint()
	}
}

// waitForEarlierTrims precedes a leader's confirmation of commit, which states the start of the log. The first ones of a term wait until
// followTrims has the trims of earlier terms, normally for microseconds. A leader without its state transfers to a voter that has it.
// If none has, only follower reads work, as they do while no voter campaigns for lack of that state.
func (t *tieredLog) waitForEarlierTrims(ctx context.Context, commit event.LogPosition) error {
	for startTime := time.Now(); event.Term(t.trimCheckTerm.Load()) != commit.Term; {
		entry, applied := t.consensus.state.GetWithPosition(logstate.TrimKey)
		if applied.Index >= commit.Index && t.getLogStart().Index >= logstate.FindTrim(entry).Last.Index {
			t.trimCheckTerm.Store(uint64(commit.Term))
		} else if !notify.Sleep(ctx, min(time.Millisecond+time.Since(startTime)/4, maxTrimCheckInterval)) {
			return problem.Errorf(problem.Lagging, "the new leader does not know the start of the log until its replicated state has advanced from batch %d to %d; retry later",
				applied.Index, commit.Index)
		}
	}
	return nil
}

// removeTrimmedSegments runs on a voter without an archive. With one, the archiver removes them once they are uploaded.
func (s *storage) removeTrimmedSegments(ctx context.Context) error {
	t := s.consensus.tieredLog
	for t.archiver == nil && notify.Sleep(ctx, planInterval) {
		if t.getLogStart().Index <= t.Base().Index {
			continue
		}
		if err := t.RemovePrefix(t.SelectPrefix(t.findRemovableIndex())); errors.Is(err, vfs.ErrWriteFailed) {
			return err
		}
	}
	return nil
}
