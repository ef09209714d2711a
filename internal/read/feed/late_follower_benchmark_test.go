package feed

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// BenchmarkPausedFollowers pauses followers for longer than the voters' tails last. Each follower has one live reader.
// The log grows by 100 MB/s, as it does at 550,000 appends a second, and the tails have their default sizes.
func BenchmarkPausedFollowers(b *testing.B) {
	const followerCount = 6
	b.Run("head", func(b *testing.B) { measurePausedFollowers(b, followerCount, 1) })
	b.Run("all", func(b *testing.B) { measurePausedFollowers(b, followerCount, followerCount) })
}

func measurePausedFollowers(b *testing.B, followerCount, pausedCount int) {
	const (
		batchCount, batchBytes                   = 3000, 200_000
		batchInterval, pauseStart, pauseDuration = 2 * time.Millisecond, time.Second, time.Second
		currentLag                               = 100 * time.Millisecond
	)
	c := startCluster(b, 3, 64<<20)
	c.commitBatches(1, 1, 1)
	c.tailBytes = 256 << 20
	var followers []*testMember
	for i := range followerCount {
		followers = append(followers, c.startMember(service.RoleFollower, fmt.Sprint("follower-", i+1)))
	}
	c.waitUntilCurrent(followers...)
	batches := []event.Batch{buildBatch(b, c.getLogPosition(), 1, 1, batchBytes)}
	for len(batches) < batchCount {
		batches = append(batches, buildBatch(b, batches[len(batches)-1].LogPosition(), 1, 1, batchBytes))
	}
	startTime := time.Now()
	getCommitTime := func(batch event.Batch) time.Time {
		return startTime.Add(time.Duration(batch.Index()-batches[0].Index()) * batchInterval)
	}
	var mutex sync.Mutex
	var worstLag, recoveryTime time.Duration
	var readers sync.WaitGroup
	for _, follower := range followers {
		readers.Go(func() {
			tail := follower.OpenTail(c.ctx, batches[0].FirstOffset())
			defer tail.Close()
			for page := (service.Page{}); page.NextOffset < batches[batchCount-1].EndOffset(); {
				var err error
				if page, err = tail.NextPage(); err != nil {
					b.Error(err)
					return
				}
				if mutex.Lock(); len(page.Batches) > 0 && time.Since(getCommitTime(page.Batches[0])) > currentLag {
					worstLag, recoveryTime = max(worstLag, time.Since(getCommitTime(page.Batches[0]))), time.Since(startTime)-pauseStart
				}
				mutex.Unlock()
			}
		})
	}
	time.AfterFunc(pauseStart, func() {
		for _, follower := range followers[:pausedCount] {
			follower.mutex.Lock()
			time.AfterFunc(pauseDuration, follower.mutex.Unlock)
		}
	})
	for _, batch := range batches {
		time.Sleep(time.Until(getCommitTime(batch)))
		c.commitBatch(batch)
	}
	readers.Wait()
	var voterReadBytes int64
	for _, voter := range c.replicas {
		voterReadBytes += voter.store.readBytes.Load()
	}
	b.ReportMetric(float64(worstLag.Milliseconds()), "worst-lag-ms")
	b.ReportMetric(float64(recoveryTime.Milliseconds()), "recovery-ms")
	b.ReportMetric(float64(voterReadBytes)/1e6, "voter-disk-MB")
}
