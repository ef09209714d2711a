package nativeapi

import (
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// lateAppendBudget counts the appends that exceed maxQueueDelay in each second.
type lateAppendBudget struct {
	mutex     sync.Mutex
	windowEnd clock.Instant
	count     int
}

func (a *lateAppendBudget) admitAppend(now clock.Instant) (isAdmitted bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now >= a.windowEnd {
		a.windowEnd, a.count = now.Add(time.Second), 0
	}
	a.count++
	return a.count <= lateAppendsPerSecond
}
