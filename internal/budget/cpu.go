package budget

import (
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

const (
	// slowSchedulingDelay exceeds the Go scheduler's time slice, so one busy goroutine does not cause it.
	slowSchedulingDelay = 20 * time.Millisecond
	sampleInterval      = 50 * time.Millisecond
	// recoveryInterval without a slow sample ends a saturation. One fast sample does not, because
	// the refusals themselves shorten the queue.
	recoveryInterval = time.Second
)

// CPURefusalCount counts the appends that were refused because they had waited too long for the CPU.
var CPURefusalCount atomic.Uint64

var processSaturation = saturation{countSlowSchedulings: countSlowSchedulings}

// IsCPUSaturated reports whether goroutines keep waiting for a CPU. It measures only while it is
// being called, so it returns false for the first 100 ms.
func IsCPUSaturated(now clock.Instant) bool { return processSaturation.isSaturated(now) }

type saturation struct {
	countSlowSchedulings func() uint64

	mutex                      sync.Mutex
	sampleTime, slowSampleTime clock.Instant
	slowSchedulingCount        uint64
	slowSampleCount            int
}

func (s *saturation) isSaturated(now clock.Instant) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if elapsed := now.Sub(s.sampleTime); elapsed >= sampleInterval {
		if now.Sub(s.slowSampleTime) > recoveryInterval {
			s.slowSampleCount = 0
		}
		count := s.countSlowSchedulings()
		if count > s.slowSchedulingCount && elapsed <= recoveryInterval {
			s.slowSampleCount, s.slowSampleTime = s.slowSampleCount+1, now
		}
		s.slowSchedulingCount, s.sampleTime = count, now
	}
	// One slow sample may only be a burst or a pause, which the queues are there to absorb.
	return s.slowSampleCount > 1
}

func countSlowSchedulings() (count uint64) {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	histogram := samples[0].Value.Float64Histogram()
	for i, bucketCount := range histogram.Counts {
		if histogram.Buckets[i] >= slowSchedulingDelay.Seconds() {
			count += bucketCount
		}
	}
	return count
}
