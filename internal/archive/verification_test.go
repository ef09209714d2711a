package archive

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

func TestVerificationNamesEveryDamagedOrMissingObject(t *testing.T) {
	const objectCount = 20
	for damagedIndex := -1; damagedIndex < 2*objectCount; damagedIndex++ {
		synctest.Test(t, func(t *testing.T) {
			archiver, store, voter, objects := buildRecordedArchive(t, objectCount)
			segmenttest.RequireNoError(t, archiver.updateManifest(t.Context()))
			damaged := objects[max(damagedIndex, 0)%objectCount]
			if damagedIndex >= objectCount {
				store.objects.Delete(damaged.GetKey())
			} else if damagedIndex >= 0 {
				damageStoredBatch(store, damaged, voter.log[damaged.End.Index-1])
			}
			store.afterPut = func(key string) { t.Errorf("%s was written", key) }
			var progress Verification
			result, err := NewReader(store, time.Minute).VerifyCluster(t.Context(), event.ClusterID{}, func(latest Verification) { progress = latest })
			segmenttest.RequireNoError(t, err)
			if damagedIndex >= 0 && !strings.Contains(strings.Join(result.Problems, " "), damaged.GetKey()) {
				t.Errorf("with damage %d the problems are %q, expected %s", damagedIndex, result.Problems, damaged.GetKey())
			}
			if damagedIndex < 0 && (len(result.Problems) > 0 || result.ObjectCount != objectCount || progress.VerifiedOffset != result.EndOffset) {
				t.Errorf("the intact archive has the result %+v and the progress %+v", result, progress)
			}
		})
	}
}

func TestVerificationOfATrimmedLogNeedsACheckpoint(t *testing.T) {
	_, store, voter, objects := buildRecordedArchive(t, 20)
	segmenttest.RequireNoError(t, runDeletionPass(t, store, voter, objects[17].End))
	result, err := NewReader(store, time.Minute).VerifyCluster(t.Context(), testClusterID, func(Verification) {})
	if err != nil || result.ObjectCount != 2 || len(result.Problems) != 1 || !strings.Contains(result.Problems[0], "no intact checkpoint") {
		t.Errorf("VerifyCluster returned %+v and %v", result, err)
	}
}
