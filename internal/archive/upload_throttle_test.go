package archive

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

func TestUploadsThatFailVerificationAreThrottled(t *testing.T) {
	for name, test := range map[string]struct {
		readError        error
		maxUploadCount   int
		maxRecoveryDelay time.Duration
	}{
		"unreadable": {errors.New("access denied"), 1, 0},
		"lost":       {objectstore.ErrMissing, 12, maxDamagedUploadDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			archiver, store, _, _ := buildRecordedArchive(t, 0)
			uploadCount, batches := 0, segmenttest.ExtendLog(nil, 1, 3, 0)
			store.afterPut, store.beforeRead = func(string) { uploadCount++ }, func(string) error { return test.readError }
			writer := archiver.newWriter(testClusterID)
			writer.throttle = new(uploadThrottle)
			retryUpload := func(duration time.Duration) error {
				for deadline := time.Now().Add(duration); ; time.Sleep(uploadRetryDelay) {
					if _, err := writer.AddObject(t.Context(), Catalog{}, batches); err == nil || !time.Now().Before(deadline) {
						return err
					}
				}
			}
			if err := retryUpload(30 * time.Minute); err == nil || uploadCount > test.maxUploadCount {
				t.Errorf("%s: %d uploads ended with %v, expected an error after at most %d", name, uploadCount, err, test.maxUploadCount)
			}
			store.beforeRead = nil
			if err := retryUpload(test.maxRecoveryDelay + uploadRetryDelay); err != nil {
				t.Errorf("%s: after the store was repaired: %v", name, err)
			}
		})
	}
}

func TestRepairsThatTheStoreLosesAreThrottled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archiver, store, _, objects := buildRecordedArchive(t, 3)
		uploadCount, key := 0, objects[2].GetKey()
		store.objects.Delete(key)
		store.afterPut = func(string) {
			uploadCount++
			store.objects.Delete(key)
		}
		if runSegmentRemovalFor(t, archiver, 30*time.Minute); uploadCount < 2 || uploadCount > 12 {
			t.Errorf("the object was written %d times, expected 2 to 12", uploadCount)
		}
	})
}
