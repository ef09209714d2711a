package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// A copy that runs without a fork shares the original's manifest, and an idle cluster uploads no object. So at each
// interval of the manifest, a leader also rewrites a record whose key is its process's own:
//
//	interval in milliseconds | space | time of the write | newline
const maxLeaderRecordBytes = 256

// errLeaderIsUndecided delays a deletion, and is no failure.
var errLeaderIsUndecided = errors.New("an earlier leader's record is not yet known to be stale")

var errOtherLeaderRuns = errors.New("a copy of this cluster runs under the same ID, and may need them. " +
	"If this cluster is the copy, run `quorlog cluster fork`. Otherwise stop the copy")

func getLeaderDirectory(clusterID event.ClusterID) string {
	return path.Join(clusterID.String(), "leaders")
}

// leaderWatch tells the records of running leaders from those of stopped ones. The zero value is ready, and is safe for concurrent use.
type leaderWatch struct {
	mutex sync.Mutex
	// ownName ends the key of this process's record.
	ownName string
	byKey   map[string]watchedRecord
}

// watchedRecord has been read with contents from firstReadTime on, after changeCount changes in a row.
type watchedRecord struct {
	contents      string
	firstReadTime time.Time
	changeCount   int
}

func (w *leaderWatch) getOwnKey(clusterID event.ClusterID) string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.ownName == "" {
		w.ownName = rand.Text()
	}
	return path.Join(getLeaderDirectory(clusterID), w.ownName)
}

// checkRecord takes a read that began at readTime. It returns nil once the record has missed two of its updates. That compares no two hosts' clocks.
func (w *leaderWatch) checkRecord(key, contents string, readTime time.Time) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byKey == nil {
		w.byKey = map[string]watchedRecord{}
	}
	watched, isKnown := w.byKey[key]
	if !isKnown {
		watched = watchedRecord{contents: contents, firstReadTime: time.Now()}
	} else if watched.contents != contents {
		watched = watchedRecord{contents: contents, firstReadTime: time.Now(), changeCount: watched.changeCount + 1}
	}
	milliseconds := maxManifestInterval.Milliseconds()
	_, _ = fmt.Sscan(contents, &milliseconds) // A damaged record keeps the longest interval.
	if readTime.Sub(watched.firstReadTime) > 2*time.Duration(min(milliseconds, maxManifestInterval.Milliseconds()))*time.Millisecond+manifestUpdateSlack {
		delete(w.byKey, key)
		return nil
	}
	// One change may be the late write of a deposed leader.
	if w.byKey[key] = watched; watched.changeCount > 1 {
		return errOtherLeaderRuns
	}
	return errLeaderIsUndecided
}

// writeLeaderRecord follows an update of the manifest, which proves the store.
func (a *Archiver) writeLeaderRecord(ctx context.Context) error {
	if !a.hasManifest() {
		return nil
	}
	clusterID := a.voter.GetClusterID()
	text := fmt.Sprintln(a.config.getManifestInterval().Milliseconds(), time.Now().UTC().Format(time.RFC3339Nano))
	return a.newWriter(clusterID).putText(ctx, a.otherLeaders.getOwnKey(clusterID), text)
}

// checkOtherLeaders fails unless the records of all other processes are stale. It deletes those that are.
func (a *Archiver) checkOtherLeaders(ctx context.Context) (verdict error) {
	clusterID := a.voter.GetClusterID()
	var keys []string
	if err := a.config.Store.ListKeys(ctx, getLeaderDirectory(clusterID), func(key string) { keys = append(keys, key) }); err != nil {
		return newOutageError(a.config.Store, err)
	}
	for _, key := range keys {
		if key == a.otherLeaders.getOwnKey(clusterID) {
			continue
		}
		readTime := time.Now()
		contents, err := a.reader.readSmallObject(ctx, key, maxLeaderRecordBytes)
		if errors.Is(err, objectstore.ErrNotFound) {
			continue
		} else if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		if err := a.otherLeaders.checkRecord(key, string(contents), readTime); err != nil && !errors.Is(verdict, errOtherLeaderRuns) {
			verdict = err
		} else if err == nil {
			if err := a.config.Store.DeleteObject(ctx, key); err != nil {
				return err
			}
		}
	}
	return verdict
}

// omitUndecidedLeader returns the part of a deletion's result that is worth a warning.
func omitUndecidedLeader(err error) error {
	if errors.Is(err, errLeaderIsUndecided) {
		return nil
	}
	return err
}
