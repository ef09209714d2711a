package voter

import (
	"context"
	"fmt"
	"time"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/archive/trimplan"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/setting"
)

// maintainLedger makes a leader count its uptime toward the retention and the grace periods, and trim what the retention permits.
func (t *tieredLog) maintainLedger(ctx context.Context) {
	var uptime time.Duration
	var countedVersion event.Index
	for tickTime := time.Now(); notify.Sleep(ctx, trimplan.TickInterval); {
		elapsed := time.Since(tickTime)
		tickTime = tickTime.Add(elapsed)
		ledger, version := archive.DecodeLedger(t.listEntry(archive.LedgerKey))
		leadership := t.GetLeadership()
		if !leadership.HasQuorum || leadership.Leader != t.host.Config.Name || t.getAppendRefusal() != nil {
			uptime = 0
			t.retentionWarning.Store(nil)
			t.blockingCursors.Store(nil)
			continue
		}
		// No uptime counts for two versions of the ledger, even if a write had an unknown outcome.
		if uptime += trimplan.CountTick(elapsed); version != countedVersion {
			uptime, countedVersion = min(uptime, trimplan.CountTick(elapsed)), version
		}
		if input := t.describeRetention(uptime); ledger.IsDue(input) {
			uptime = 0
			t.advanceLedger(ctx, ledger, version, input)
		}
	}
}

func (t *tieredLog) listEntry(key string) []service.StateEntry {
	if entry, exists := t.consensus.state.Get(key); exists {
		return []service.StateEntry{entry}
	}
	return nil
}

func (t *tieredLog) describeRetention(uptime time.Duration) trimplan.Input {
	c := t.consensus
	input := trimplan.Input{
		Uptime: uptime, Trim: t.getTrim(), AgreedTime: c.wallClocks.findAgreedTime(c.log.LogPosition().Timestamp),
		Retention:   setting.ParsePeriod(setting.GetLocalValue(c.state, setting.Retention)),
		GracePeriod: setting.ParsePeriod(setting.GetLocalValue(c.state, setting.TrimGracePeriod)),
	}
	if input.Retention > 0 {
		input.IsRehearsal = archive.IsRehearsal(t.ListState)
	}
	if t.archiver != nil {
		input.HasArchive, input.CheckpointIndex = true, t.archiver.GetCheckpointIndex()
	}
	return input
}

func (t *tieredLog) advanceLedger(ctx context.Context, ledger trimplan.Ledger, version event.Index, input trimplan.Input) {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	var warning *string
	var blockingCursors []service.PassedCursor
	if ledger.NeedsFirstTime(input) {
		var err error
		if input.FirstTime, err = t.findFirstTime(ctx, input.Trim.Last.EndOffset); err != nil {
			warning = new(fmt.Sprintf("the retention cannot start, because it cannot read the time of the first event, and retries: %v", err))
		}
	}
	advanced := ledger.Advance(input)
	if !advanced.IsEqual(ledger) {
		if _, err := t.WriteState(ctx, archive.BuildLedgerWrite(advanced, version)); err != nil {
			return // The next step repeats it.
		}
	}
	if trimTime := advanced.GetTrimTime(input); trimTime > 0 {
		switch result, err := t.trimLog(ctx, service.TrimRequest{BeforeTime: trimTime.Time()}, event.IdempotencyToken{}, false); {
		case err != nil:
			warning = new(fmt.Sprintf("the retention cannot trim the log, and retries: %v", err))
		case len(result.BlockingCursors) > 0:
			blockingCursors = result.BlockingCursors
			warning = new(fmt.Sprintf("the retention stops at cursor %q, which has not read offset %d; run its reader, move or delete the cursor with `quorlog cursors`, or pass it with `quorlog trim --pass-cursor`",
				result.BlockingCursors[0].Name, result.BlockingCursors[0].NextOffset))
		}
	}
	t.blockingCursors.Store(&blockingCursors)
	t.retentionWarning.Store(warning)
}

// findFirstTime returns the timestamp of the event at startOffset, or the log's last timestamp if it has no event.
// If that event's object is lost or offline, it returns the object's last timestamp, so that the first trim passes the object.
func (t *tieredLog) findFirstTime(ctx context.Context, startOffset event.Offset) (event.Timestamp, error) {
	if end := t.consensus.log.LogPosition(); end.EndOffset <= startOffset {
		return end.Timestamp, nil
	}
	readContext, cancel := context.WithTimeout(ctx, service.DefaultTimeout/2)
	defer cancel()
	first, err := t.ReadBatchAt(readContext, startOffset)
	if err == nil {
		return first.Timestamp(), nil
	} else if t.archiver == nil || startOffset >= t.Base().EndOffset {
		return 0, err
	}
	end, err := t.archiver.FindObjectEnd(ctx, startOffset)
	return end.Timestamp, err
}
