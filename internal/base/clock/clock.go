// Package clock defines the monotonic time that protocol packages take as an argument.
package clock

import (
	"math"
	"time"
)

// Instant is a reading of a monotonic clock, in nanoseconds from an arbitrary origin.
type Instant int64

// Never is later than every reading.
const Never Instant = math.MaxInt64

var origin = time.Now()

// Now reads the process's monotonic clock. Only drivers call it; protocol packages never do.
func Now() Instant { return Instant(time.Since(origin)) }

// FromTime converts a time that was derived from time.Now.
func FromTime(t time.Time) Instant { return Instant(t.Sub(origin)) }

// Add returns the instant that is duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }
