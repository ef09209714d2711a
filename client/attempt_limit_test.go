package client

import (
	"testing"
	"time"
)

func mustAdmitAttempts(t *testing.T, limit *attemptLimit, count int, timeout time.Duration) []*admittedAttempt {
	t.Helper()
	admitted := make([]*admittedAttempt, count)
	for i := range admitted {
		if admitted[i] = limit.admitAttempt(timeout); admitted[i] == nil {
			t.Fatalf("attempt %d with a timeout of %v is refused", i, timeout)
		}
	}
	return admitted
}

func TestAttemptsWithinTheirDeadlinesCauseNoRefusal(t *testing.T) {
	var limit attemptLimit
	mustAdmitAttempts(t, &limit, 20000, 30*time.Second)
	mustAdmitAttempts(t, &limit, 20000, time.Second)
}

func TestAttemptLimitFollowsTheTimeoutAndTheExpiredAttempts(t *testing.T) {
	var limit attemptLimit
	for _, attempt := range mustAdmitAttempts(t, &limit, 1000, time.Second) {
		attempt.releaseWeight()
		attempt.markExpired()
	}
	expired := mustAdmitAttempts(t, &limit, 128, time.Millisecond)
	for _, attempt := range expired {
		mustAdmitAttempts(t, &limit, 1, time.Millisecond)[0].releaseWeight()
		attempt.markExpired()
	}
	if limit.admitAttempt(time.Second) != nil {
		t.Fatalf("an attempt is admitted behind %d expired ones", len(expired))
	}
	mustAdmitAttempts(t, &limit, 1, 2*time.Second)[0].releaseWeight()
	for _, attempt := range expired {
		attempt.releaseWeight()
		attempt.releaseWeight()
	}
	if weight := limit.totalWeight.Load(); weight != 0 {
		t.Errorf("totalWeight is %d without attempts, expected 0", weight)
	}
}

func TestCancelledAttemptsCountUntilTheirResults(t *testing.T) {
	var limit attemptLimit
	attempts := mustAdmitAttempts(t, &limit, 129, 30*time.Second)
	attempts[128].releaseWeight()
	attempts[128].markCancelled()
	for i, attempt := range attempts[:128] {
		if limit.hasTooManyCancelled() {
			t.Fatalf("%d cancelled attempts are too many", i)
		}
		attempt.markCancelled()
	}
	if !limit.hasTooManyCancelled() {
		t.Fatal("128 cancelled attempts are not too many")
	}
	for _, attempt := range attempts {
		attempt.releaseWeight()
	}
	if count := limit.cancelledCount.Load(); count != 0 {
		t.Errorf("cancelledCount is %d without attempts, expected 0", count)
	}
}
