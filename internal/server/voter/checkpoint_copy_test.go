package voter

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestReopeningWaitsForTheLockOfASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dataDirectory := t.TempDir()
		lock, err := vfs.OS.Lock(dataDirectory)
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(3*diskShutdownTimeout, func() { lock.Close() })
		interrupted, cancel := context.WithTimeout(t.Context(), 2*diskShutdownTimeout)
		defer cancel()
		if waitUntilUnlocked(interrupted, dataDirectory) {
			t.Error("the wait succeeded while the directory was locked")
		}
		if !waitUntilUnlocked(t.Context(), dataDirectory) {
			t.Error("the wait failed after the lock was released")
		}
	})
}
