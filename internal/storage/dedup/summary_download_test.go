package dedup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

// distantStore adds readLatency to each read.
type distantStore struct{ *memoryStore }

const readLatency = 50 * time.Millisecond

func (s distantStore) ReadRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	time.Sleep(readLatency)
	return s.memoryStore.ReadRange(ctx, key, offset, length)
}

func TestSummaryIsDownloadedInParallelAndOnlyWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The summary takes two rounds of summaryReadCount reads.
		const idCount = 5_000_000
		f := newArchiveFixture(t, Config{})
		archived, err := f.writer.WriteRandomRuns(t.Context(), event.LogPosition{Index: 1, EndOffset: idCount})
		requireNoError(t, err)
		f.index.SetArchivedIndex(archived, archived.GetEnd())
		errOutage := errors.New("the archive is down")
		f.store.readCount, f.store.injectFault = 0, func() error {
			if f.store.readCount == summaryReadCount+1 {
				return errOutage
			}
			return nil
		}
		if isDownloaded, err := f.index.DownloadSummary(t.Context(), distantStore{f.store}); isDownloaded || !errors.Is(err, errOutage) {
			t.Fatalf("with one failed read, the download returned %t and %v", isDownloaded, err)
		}
		startTime := time.Now()
		isDownloaded, err := f.index.DownloadSummary(t.Context(), distantStore{f.store})
		if duration := time.Since(startTime); !isDownloaded || err != nil || duration != 2*readLatency {
			t.Fatalf("the download returned %t and %v after %v, expected two rounds of reads", isDownloaded, err, duration)
		}
		summary, err := f.index.directory.loadRun(archived.runs[0].summary)
		requireNoError(t, err)
		requireNoError(t, summary.scanPages(newPageBuffer(summary.getPageCount()), 0))
	})
}
