package feed

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
)

// commitSlowBatch commits 18 KB with a higher latency than the previous batch had, so commits
// stay slow however the baseline adapts.
func (c *testCluster) commitSlowBatch() {
	logPosition := c.getLogPosition()
	timestamp := logPosition.Timestamp + event.Timestamp(logPosition.Index)*event.Timestamp(20*time.Microsecond)
	c.commitBatch(event.BuildBatch(logPosition, 1, max(logPosition.Index, 1)-1, timestamp, buildAppends(c.tb, logPosition.EndOffset, 4, 4500)))
}

// isNearLogPosition reports whether a reader at offset is within 50 batches of the end of the log.
func (c *testCluster) isNearLogPosition(offset event.Offset) bool {
	return offset+200 >= c.getLogPosition().EndOffset
}

func tailToLogPosition(c *testCluster, m *testMember) (offset event.Offset, err error) {
	errComplete := errors.New("complete")
	err = service.DeliverPages(m.OpenTail(c.ctx, 0), func(page service.Page) error {
		if offset = page.NextOffset; c.isNearLogPosition(offset) {
			return errComplete
		}
		return c.checkPage(page)
	})
	if errors.Is(err, errComplete) {
		err = nil
	}
	return offset, err
}

func readPagesToLogPosition(c *testCluster, m *testMember) (offset event.Offset, err error) {
	for !c.isNearLogPosition(offset) {
		page, err := m.Read(c.ctx, newLeaderRead(offset))
		if err = errors.Join(err, c.checkPage(page)); err != nil {
			return offset, err
		}
		offset = page.NextOffset
	}
	return offset, nil
}

// The log grows by about 8 MB/s, and the pacer of the only source allows about 5 MB/s.
func TestReadersReachLogPositionWhileCommitsAreSlow(t *testing.T) {
	for name, test := range map[string]struct {
		role              service.Role
		readerCount       int
		readToLogPosition func(*testCluster, *testMember) (event.Offset, error)
	}{
		"tail on a follower":      {service.RoleFollower, 1, tailToLogPosition},
		"pages on a gateway":      {service.RoleGateway, 1, readPagesToLogPosition},
		"tails on three gateways": {service.RoleGateway, 3, tailToLogPosition},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 2, 1<<20)
			c.replicas[1].store.readDelay.Store(int64(7 * time.Millisecond))
			for range 60 + 150/test.readerCount {
				c.commitSlowBatch()
			}
			var producer, readers sync.WaitGroup
			defer producer.Wait()
			ctx, cancel := context.WithCancel(c.ctx)
			defer cancel()
			producer.Go(func() {
				for notify.Sleep(ctx, 2*time.Millisecond) {
					c.commitSlowBatch()
				}
			})
			for i := range test.readerCount {
				m := c.startMember(test.role, fmt.Sprint("reader-", i))
				readers.Go(func() {
					if offset, err := test.readToLogPosition(c, m); err != nil {
						t.Errorf("%s reached offset %d of %d: %v", m.Name, offset, c.getLogPosition().EndOffset, err)
					}
				})
			}
			readers.Wait()
		})
	}
}
