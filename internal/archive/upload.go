package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
)

var errRecordReplaced = errors.New("the archive's record has changed since the upload was planned")

// runUploads needs no lock or lease. Voters that upload at the same time write valid objects, and
// the condition on the record's version admits one of them.
func (a *Archiver) runUploads(ctx context.Context) {
	for ctx.Err() == nil {
		record := a.getRecord()
		a.uploadFailure.recordResult(a.config.Logger, nil)
		current, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			for a.getRecord().isSameAs(record) && current.Err() == nil {
				notify.Sleep(current, pollInterval)
			}
		}()
		for isCurrent := true; isCurrent; isCurrent = notify.Sleep(current, uploadRetryDelay) {
			if err := a.uploadObject(current, record); err == nil {
				<-current.Done()
			} else if current.Err() == nil {
				a.uploadFailure.recordResult(a.config.Logger, err)
			}
		}
	}
}

// uploadObject returns nil once some voter has replaced record.
func (a *Archiver) uploadObject(ctx context.Context, record Record) error {
	batches, err := a.awaitDueBatches(ctx, record)
	if err = cmp.Or(err, a.config.checkState()); err != nil {
		return err
	}
	// record may be from a state that was behind until just now.
	if current, err := a.readRecord(); err != nil || !current.isSameAs(record) {
		return cmp.Or(err, errRecordReplaced)
	}
	writer := a.newWriter(a.voter.GetClusterID())
	writer.throttle = &a.uploadThrottle
	extended, err := a.addNewObject(ctx, writer, record.Catalog, batches)
	if err != nil {
		return err
	}
	write := service.StateWrite{
		Key: StateKey, Value: Record{Catalog: extended, Uploader: a.config.Name}.Encode(),
		Condition: event.StateCondition{Key: StateKey, Version: record.version},
	}
	for {
		if _, err := a.voter.WriteState(ctx, write); err == nil || errors.Is(err, problem.VersionConflict) {
			return nil
		} else if !notify.Sleep(ctx, uploadRetryDelay) {
			return err
		}
	}
}

// addNewObject is Writer.AddObject for batches that no object has yet.
func (a *Archiver) addNewObject(ctx context.Context, writer Writer, catalog Catalog, batches []event.Batch) (Catalog, error) {
	if err := a.confirmManifest(ctx, catalog, probeInterval); err != nil {
		return Catalog{}, err
	}
	extended, err := writer.AddObject(ctx, catalog, batches)
	if err == nil {
		_ = a.writeManifest(ctx, extended.GetLast()) // The object is stored. The leader repeats the write, and reports its error.
	}
	return extended, err
}

// rankUploader orders the voters: the last uploader first, and the leader, whose link is scarce, last.
func rankUploader(name string, voterNames []string, lastUploader, leader string) int {
	ranked := append([]string{lastUploader}, slices.DeleteFunc(slices.Clone(voterNames), func(other string) bool { return other == lastUploader })...)
	ranked = slices.DeleteFunc(ranked, func(other string) bool { return other == leader || !slices.Contains(voterNames, other) })
	return slices.Index(append(ranked, leader, name), name) // A voter that has no slot yet comes last.
}

// awaitDueBatches returns the next object's batches, once it is this voter's turn to upload them.
func (a *Archiver) awaitDueBatches(ctx context.Context, record Record) (batches []event.Batch, err error) {
	last, maxBytes, startTime := record.GetLast(), a.config.getObjectBytes(), time.Now()
	takeoverDelay := minTakeoverDelay + time.Duration(maxBytes)*time.Second/takeoverBytesPerSecond
	var dueTime, revocationTime time.Time
	for isRunning := true; isRunning; isRunning = notify.Sleep(ctx, pollInterval) {
		leadership, clusterID, voterNames := a.voter.GetLeadership(), a.voter.GetClusterID(), a.listVoterNames()
		rank := rankUploader(a.config.Name, voterNames, record.Uploader, leadership.Leader)
		delay := takeoverDelay * time.Duration(rank)
		// With a quorum, one of the voters with these ranks is running.
		revocationDelay := delay
		if rank <= len(voterNames)/2 {
			revocationDelay = revocationTakeoverDelay * time.Duration(rank)
		}
		if clusterID.IsZero() || time.Since(startTime) < revocationDelay {
			continue
		}
		scannedCount := len(batches)
		if batches, err = readLog(ctx, a.voter, batches, last.End.Index, leadership.Commit.Index, maxBytes); err != nil {
			return nil, err
		}
		now := time.Now()
		// A restored cluster can be restored in turn only once it has an object of its own.
		isFirstAfterRestore := last.Number > 0 && last.ClusterID != clusterID && len(batches) > 0
		if leadership.HasQuorum && leadership.Commit.Term == leadership.Term {
			a.startIndex = cmp.Or(a.startIndex, leadership.Commit.Index)
		}
		if i := slices.IndexFunc(batches[scannedCount:], hasUserData); dueTime.IsZero() && i >= 0 {
			dueTime = now.Add(a.computeUploadDelay(batches[scannedCount+i], now))
		}
		// A restore must not revive a token, so its revocation does not wait for the interval.
		if revocationTime.IsZero() && slices.ContainsFunc(batches[scannedCount:], tokenstore.HasRevocation) {
			revocationTime = now
		}
		if (isFirstAfterRestore || feedplan.CountBytes(batches) >= maxBytes) && (dueTime.IsZero() || now.Before(dueTime)) {
			dueTime = now
		}
		isRevocationDue := !revocationTime.IsZero() && now.Sub(revocationTime) >= revocationDelay
		// During a backlog every object is due at once, and the uploader gets twice the delay.
		isDue := !dueTime.IsZero() && now.Sub(dueTime) >= delay && now.Sub(startTime) >= 2*delay
		if (isRevocationDue || isDue) && leadership.HasQuorum {
			return batches, nil
		}
	}
	return nil, ctx.Err()
}

// computeUploadDelay returns how long batch may still wait. A restart must not prolong the wait, so the interval of a batch from before it counts
// from that batch's timestamp. No other does, because a log whose time is far behind this voter's clock would upload each batch alone.
func (a *Archiver) computeUploadDelay(batch event.Batch, now time.Time) time.Duration {
	interval := a.config.getInterval()
	if a.startIndex > 0 && batch.Index() > a.startIndex {
		return interval
	}
	return min(max(interval-now.Sub(batch.Timestamp().Time()), 0), interval)
}

var bookkeepingKeys = []string{StateKey, LedgerKey, DeletedKey, CheckpointKey}

// hasUserData is false for the archive's own records, which would otherwise keep an idle log uploading.
func hasUserData(batch event.Batch) bool {
	records, _ := batch.DecodeControlRecords() // The replicated state reports malformed records.
	return batch.EventCount() > 0 || slices.ContainsFunc(records, func(record event.ControlRecord) bool { return !slices.Contains(bookkeepingKeys, record.Key) })
}
