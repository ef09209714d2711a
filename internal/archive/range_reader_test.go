package archive

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

func TestLaterOutageStartsANewWaitForListedObjects(t *testing.T) {
	t.Parallel()
	store, err := objectstore.Open(objectstore.Config{Location: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	for age, expectedReadCount := range map[time.Duration]int{time.Minute: 1, 2 * time.Hour: 2} {
		reader, deadline, readCount := newRangeReader(store, time.Minute), time.Now().Add(-age), 0
		reader.serverErrorTimeout = time.Hour
		reader.listedKeys.Store("key", true)
		reader.notFoundDeadline.Store(&deadline)
		err := reader.retryListedObject("key", func() error {
			if readCount++; readCount == 1 {
				return objectstore.ErrNotFound
			}
			return nil
		})
		if readCount != expectedReadCount {
			t.Errorf("%s after the deadline, readCount is %d with error %v, expected %d", age, readCount, err, expectedReadCount)
		}
	}
}
