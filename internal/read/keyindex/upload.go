package keyindex

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
)

// uploader copies the runs above the lowest level to the archive. It needs no lock or lease,
// because followers that upload one run at the same time write the same bytes. One goroutine uses it.
type uploader struct {
	*Index
	// missingTimes has when the archive was first found to lack each run.
	missingTimes map[runID]time.Time
}

func (u *uploader) uploadRuns(ctx context.Context) error {
	maps.DeleteFunc(u.missingTimes, func(id runID, _ time.Time) bool { return u.store.findRun(id) == nil })
	for _, stored := range u.store.listRuns() {
		if stored.isArchived || !stored.isVerified || stored.bits == u.levelBits[0] {
			continue
		}
		if err := u.archiveRun(ctx, stored); errors.Is(err, errNoArchive) {
			notify.Sleep(ctx, noArchiveInterval)
			return nil
		} else if err != nil && u.store.findRun(stored.runID) != nil { // Otherwise a merge has replaced it.
			return err
		}
	}
	return nil
}

// archiveRun marks stored as archived, after an upload if the archive lacks it and it is this follower's turn.
func (u *uploader) archiveRun(ctx context.Context, stored *run) error {
	_, mustUpload := u.damagedArchiveRuns.Load(stored.runID)
	if !mustUpload {
		_, err := u.peers.readArchivedPages(ctx, pageSpan{fileID{stored.runID, fileFences}, 0, 1}, false)
		if mustUpload = errors.Is(err, errMissing); !mustUpload && err != nil {
			return err
		}
		if mustUpload && !u.isOwnTurn(stored) {
			return nil
		}
	}
	if mustUpload {
		if err := u.uploadFiles(ctx, stored); err != nil {
			return err
		}
	}
	u.damagedArchiveRuns.Delete(stored.runID)
	u.store.updateRun(stored.runID, func(updated *run) { updated.isArchived = true })
	return nil
}

func (u *uploader) isOwnTurn(stored *run) bool {
	if u.missingTimes[stored.runID].IsZero() {
		u.missingTimes[stored.runID] = time.Now()
	}
	delay := uploadTakeoverDelay + time.Duration(stored.countBytes()/uploadTakeoverBytesPerSecond)*time.Second
	return time.Since(u.missingTimes[stored.runID]) >= time.Duration(u.peers.caller.CountEarlierFollowers())*delay
}

// uploadFiles sends the first page of fileFences last, so its presence shows a complete run.
func (u *uploader) uploadFiles(ctx context.Context, stored *run) error {
	readPages := u.newPageReader(ctx)
	for kind, pageCount := range stored.pageCounts {
		for first := (pageCount - 1) / u.chunkPages * u.chunkPages; first >= 0; first -= u.chunkPages {
			span := pageSpan{fileID{stored.runID, fileKind(kind)}, first, min(u.chunkPages, pageCount-first)}
			pages, err := readPages(span)
			if err == nil {
				err = u.peers.uploadChunk(ctx, span, pages)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
