package budget

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
)

// ScaleThreads keeps GOMAXPROCS at 1 while one thread suffices, until ctx ends. With idle threads
// the runtime wakes one for each packet. See journal/decisions/gateway-threads.md.
func ScaleThreads(ctx context.Context) {
	scaler := threadScaler{limit: GetThreadLimit()}
	defer runtime.GOMAXPROCS(scaler.limit)
	for usedCores := 0.0; scaler.limit > 1; {
		runtime.GOMAXPROCS(scaler.selectThreadCount(usedCores))
		startTime, startCPUTime := time.Now(), GetCPUTime()
		if !notify.Sleep(ctx, threadScalingInterval) {
			return
		}
		usedCores = float64(GetCPUTime()-startCPUTime) / float64(time.Since(startTime))
	}
}

type threadScaler struct{ limit, remainingIntervalCount int }

func (s *threadScaler) selectThreadCount(usedCores float64) int {
	if usedCores >= busyThreadShare {
		s.remainingIntervalCount = quietIntervalCount
	}
	if s.remainingIntervalCount == 0 {
		return 1
	}
	s.remainingIntervalCount--
	return s.limit
}

// GetCPUTime returns the CPU time that this process has used.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
