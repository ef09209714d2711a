package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

// loss-3033. A read follows each write. The other cluster's manifest is visible only in every otherPeriod-th second, or never if that is 0.
func findDeletionTime(otherPeriod int, getEndOffset func(second int) event.Offset) (seconds int, lastError error) {
	const expirySecond, expiredIndex = 100, 7
	var watch manifestWatch
	for second := 1; second < 1000; second++ {
		now := time.Unix(int64(second), 0)
		read := Manifest{UpdateTime: now, UpdateIntervalSeconds: 1, CommitEndOffset: getEndOffset(second)}
		if second >= expirySecond {
			read.Expired.EndIndex = event.Index(expiredIndex + second - expirySecond) // A retention keeps expiring batches.
		}
		own := manifestProgress{read.Expired.EndIndex, read.CommitEndOffset}
		if second == 1 {
			read.CommitEndOffset = 1 << 40 // A copy that was ahead has stopped.
		}
		if otherPeriod > 0 && second%otherPeriod == 0 {
			read.Expired.EndIndex, read.CommitEndOffset = 0, getEndOffset(0)
		}
		if watch.observeManifest(read, own, now); second >= expirySecond {
			var isDue bool
			if isDue, lastError = watch.isUncontested(expiredIndex, now); isDue {
				return second - expirySecond, nil
			}
		}
	}
	return -1, lastError
}

func TestDeletionWaitsWhileAnotherClusterRewritesTheManifest(t *testing.T) {
	getIdleEnd, getBusyEnd := func(int) event.Offset { return 40 }, func(second int) event.Offset { return event.Offset(40 + second) }
	if seconds, err := findDeletionTime(0, getBusyEnd); seconds < watchedManifestIntervalCount || seconds > 5 {
		t.Errorf("without another cluster, the deletion came after %d s with the error %v, expected 2 to 5 s", seconds, err)
	}
	if seconds, err := findDeletionTime(2, getIdleEnd); !errors.Is(err, errManifestIsShared) {
		t.Errorf("an idle copy deleted after %d s, with the error %v", seconds, err)
	}
	if seconds, err := findDeletionTime(20, getBusyEnd); !errors.Is(err, errManifestIsShared) {
		t.Errorf("a copy whose uploads hide most of the other's writes deleted after %d s, with the error %v", seconds, err)
	}
}
