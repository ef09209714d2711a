package archive

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

const storeLatency = 50 * time.Millisecond

// buildLargeLog returns 48 MiB in batches of 16 KiB.
var buildLargeLog = sync.OnceValue(func() (log []event.Batch) {
	data, random := make([]byte, 16<<10), segmenttest.NewRandom(1)
	for range 3072 {
		for i := range data {
			data[i] = byte(random.Uint32())
		}
		log = append(log, segmenttest.BuildBatch(segmenttest.GetLogPosition(log), 1, 0, data))
	}
	return log
})

// replayLog reads log[from:end] one chunk of the feed at a time.
func replayLog(t *testing.T, ahead *readAhead, catalog Catalog, from, end int) error {
	for log := buildLargeLog(); from < end; {
		batches, err := ahead.readBatches(t.Context(), catalog, feedplan.NewQuery(feedplan.AtOffset(log[from].FirstOffset()), feedplan.ChunkBytes), catalog.GetLast().End.Index)
		if err != nil {
			return err
		}
		if !segmenttest.AreEqual(batches, log[from:from+len(batches)]) {
			t.Errorf("the read at batch %d returned other batches", from+1)
		}
		ahead.mutex.Lock()
		if from += len(batches); ahead.heldBytes > ahead.maxBytes+blockBytes {
			t.Errorf("the read-ahead holds %d bytes", ahead.heldBytes)
		}
		ahead.mutex.Unlock()
	}
	return nil
}

func requireReleasedMemory(t *testing.T, ahead *readAhead) {
	time.Sleep(2 * replayIdleTimeout)
	ahead.mutex.Lock()
	defer ahead.mutex.Unlock()
	if ahead.heldBytes != 0 || len(ahead.replays) != 0 {
		t.Errorf("the idle read-ahead holds %d bytes and %d replays", ahead.heldBytes, len(ahead.replays))
	}
}

// Without the read-ahead, the 128 reads would each wait for the store.
func TestReplaysWaitForFewReadsOfTheStore(t *testing.T) {
	for _, test := range []struct{ objectBatchCount, readerCount int }{{2048, 1}, {64, 1}, {512, 2}} {
		store, catalog, _ := buildArchive(t, buildLargeLog(), test.objectBatchCount)
		synctest.Test(t, func(t *testing.T) {
			store.readDelay = storeLatency
			ahead, startTime, share := newReadAhead(NewReader(store, time.Minute), defaultReadAheadBytes), time.Now(), len(buildLargeLog())/test.readerCount
			var readers sync.WaitGroup
			for i := range test.readerCount {
				readers.Go(func() { segmenttest.RequireNoError(t, replayLog(t, ahead, catalog, i*share, (i+1)*share)) })
			}
			readers.Wait()
			if waitCount := time.Since(startTime) / storeLatency; waitCount > 16 || store.readCount.Load() > 130 {
				t.Errorf("%+v: the replay waited for %d reads of %d", test, waitCount, store.readCount.Load())
			}
			requireReleasedMemory(t, ahead)
		})
	}
}

func TestAbandonedReplaysDoNotDelayTheNextOne(t *testing.T) {
	store, catalog, _ := buildArchive(t, buildLargeLog(), 2048)
	synctest.Test(t, func(t *testing.T) {
		store.readDelay = storeLatency
		ahead := newReadAhead(NewReader(store, time.Minute), 16*chunkBytes)
		for _, from := range []int{2048, 1216} {
			segmenttest.RequireNoError(t, replayLog(t, ahead, catalog, from, from+256))
			time.Sleep(2 * storeLatency)
		}
		startTime := time.Now()
		segmenttest.RequireNoError(t, replayLog(t, ahead, catalog, 0, 768))
		if waitCount := time.Since(startTime) / storeLatency; waitCount > 9 {
			t.Errorf("the replay waited for %d reads", waitCount)
		}
		// The first replay continues after it has lost chunks.
		segmenttest.RequireNoError(t, replayLog(t, ahead, catalog, 2048+256, 3072))
		requireReleasedMemory(t, ahead)
	})
}

func TestScatteredReadsCauseNoReadAhead(t *testing.T) {
	store, catalog, _ := buildArchive(t, buildLargeLog(), len(buildLargeLog()))
	synctest.Test(t, func(t *testing.T) {
		ahead := newReadAhead(NewReader(store, time.Minute), defaultReadAheadBytes)
		for index := range event.Index(100) {
			_, err := ahead.readBatches(t.Context(), catalog, feedplan.NewQuery(feedplan.AtIndex(1+30*index), 1), catalog.GetLast().End.Index)
			segmenttest.RequireNoError(t, err)
		}
		if requireReleasedMemory(t, ahead); store.readCount.Load() != 101 {
			t.Errorf("100 lookups made %d reads, expected one more for the index", store.readCount.Load())
		}
	})
}

func TestReplayReachesADamagedBatch(t *testing.T) {
	const damagedIndex = 1000
	store, catalog, objects := buildArchive(t, buildLargeLog(), 2048)
	damageStoredBatch(store, objects[0], buildLargeLog()[damagedIndex])
	synctest.Test(t, func(t *testing.T) {
		ahead := newReadAhead(NewReader(store, time.Minute), 4*chunkBytes)
		segmenttest.RequireNoError(t, replayLog(t, ahead, catalog, 0, damagedIndex-32))
		if err := replayLog(t, ahead, catalog, damagedIndex, damagedIndex+1); !errors.Is(err, ErrDamaged) {
			t.Errorf("the read of the damaged batch returned %v", err)
		}
		requireReleasedMemory(t, ahead)
	})
}
