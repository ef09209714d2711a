package voter

import (
	"sync"
	"time"
)

const (
	// reserveUnitBytes is about the size of a batch with one small control record.
	reserveUnitBytes    = 256
	reserveIntervalStep = 2 * time.Millisecond
)

// reserveLimiter spaces out the writes that may take a small part of an exhausted reserve. Each write lengthens the interval,
// so they never stop, and yet take at most 2.5 MB in a day and 6.5 MB in a week. It is safe for concurrent use.
type reserveLimiter struct {
	mutex     sync.Mutex
	unitCount int64
	nextTime  time.Time
}

// admitWrite reports whether a write with byteCount bytes of key and value is due, and then counts it.
func (l *reserveLimiter) admitWrite(now time.Time, byteCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Before(l.nextTime) {
		return false
	}
	writeUnitCount := int64(1 + (byteCount+reserveUnitBytes/2)/reserveUnitBytes)
	l.unitCount += writeUnitCount
	l.nextTime = now.Add(time.Duration(writeUnitCount*l.unitCount) * reserveIntervalStep)
	return true
}

func (l *reserveLimiter) resetInterval() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unitCount, l.nextTime = 0, time.Time{}
}
