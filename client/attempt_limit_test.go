package client

import (
	"testing"
	"time"
)

func admitAllAttempts(limit *attemptLimit, timeout time.Duration) (admitted []*admittedAttempt) {
	for attempt := limit.admitAttempt(timeout); attempt != nil; attempt = limit.admitAttempt(timeout) {
		admitted = append(admitted, attempt)
	}
	return admitted
}

func TestAttemptLimitFollowsTheTimeoutAndTheExpiredAttempts(t *testing.T) {
	var limit attemptLimit
	short, long := admitAllAttempts(&limit, time.Millisecond), admitAllAttempts(&limit, 3*time.Second)
	if len(short) != 4096 || len(long) != 8192 {
		t.Fatalf("%d and %d attempts are admitted, expected 4096 and 8192", len(short), len(long))
	}
	expired := short[:4096/expiredAttemptWeight]
	for _, attempt := range append(long, short[len(expired):]...) {
		attempt.releaseWeight()
		attempt.markExpired()
	}
	for _, attempt := range expired {
		attempt.markExpired()
	}
	if limit.admitAttempt(time.Second) != nil {
		t.Fatalf("an attempt is admitted behind %d expired ones", len(expired))
	}
	for _, attempt := range short {
		attempt.releaseWeight()
	}
	if weight := limit.totalWeight.Load(); weight != 0 {
		t.Errorf("totalWeight is %d without attempts, expected 0", weight)
	}
}
