package archive

import (
	"errors"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

var errManifestIsShared = errors.New("a running copy of this cluster rewrites the manifest without this trim, and may need them. " +
	"If this cluster is the copy, run `quorlog cluster fork`. Otherwise stop the copy")

// manifestProgress has the fields of a manifest that never fall within one cluster.
type manifestProgress struct {
	expiredIndex event.Index
	endOffset    event.Offset
}

// manifestWatch finds a running cluster with the same ID that is behind this one. An idle one uploads no object,
// but it replaces the manifest at each of its intervals. The zero value is ready, and is safe for concurrent use.
type manifestWatch struct {
	mutex sync.Mutex
	// maxInterval is the longest that a manifest has stated.
	maxInterval time.Duration
	// sample has the highest values that were read until sampleTime. They become the baseline an interval later,
	// when no write of this cluster's voters should still be below them.
	highest, sample, baseline manifestProgress
	sampleTime                time.Time
	// regressionCount counts the manifests below the baseline since the last deletion. The last was written at regressionUpdateTime, and read at regressionTime.
	regressionCount                      int
	regressionTime, regressionUpdateTime time.Time
	// watchedIndex is the expiry that the next deletion needs. The baseline has had it since watchTime.
	watchedIndex event.Index
	watchTime    time.Time
}

// observeManifest takes this voter's own progress, because the manifest of a copy that is ahead must not raise the baseline.
func (w *manifestWatch) observeManifest(read Manifest, own manifestProgress, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.maxInterval = max(w.maxInterval, min(time.Duration(read.UpdateIntervalSeconds*float64(time.Second)), maxManifestInterval))
	if read.Expired.EndIndex < w.baseline.expiredIndex || read.CommitEndOffset < w.baseline.endOffset {
		if w.regressionTime = now; !read.UpdateTime.Equal(w.regressionUpdateTime) {
			w.regressionCount, w.regressionUpdateTime = w.regressionCount+1, read.UpdateTime
		}
	}
	w.highest.expiredIndex = max(w.highest.expiredIndex, min(read.Expired.EndIndex, own.expiredIndex))
	w.highest.endOffset = max(w.highest.endOffset, min(read.CommitEndOffset, own.endOffset))
	if now.Sub(w.sampleTime) >= w.maxInterval {
		w.baseline, w.sample, w.sampleTime = w.sample, w.highest, now
	}
}

// isUncontested follows a read of the manifest. It reports whether that has stated expiredIndex for so long that any other
// cluster would have replaced it. Each regression doubles that time, because this cluster's writes can hide some of the other's.
func (w *manifestWatch) isUncontested(expiredIndex event.Index, now time.Time) (bool, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.watchedIndex != expiredIndex || w.baseline.expiredIndex < expiredIndex {
		w.watchedIndex, w.watchTime = expiredIndex, now
	}
	duration := watchedManifestIntervalCount * w.maxInterval
	if now.Sub(w.regressionTime) < duration<<min(w.regressionCount, maxWatchDoublingCount) {
		if w.regressionCount > maxLateManifestCount {
			return false, errManifestIsShared
		}
		return false, nil
	}
	if now.Sub(w.watchTime) <= duration {
		return false, nil
	}
	w.regressionCount = 0
	return true, nil
}
