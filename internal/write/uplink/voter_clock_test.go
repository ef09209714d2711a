package uplink

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

func TestTimeInTheLeadersSocketCountsAgainstTheTimeout(t *testing.T) {
	cluster := newTestCluster(t)
	gateway, leader := cluster.startGateway(t.Context()), cluster.voters["a"]
	leader.pause.Lock()
	blocking := startAppend(gateway, "blocking")
	waitUntil(t, "the leader has stopped reading", func() bool { return leader.copyCount.Load() >= 2 })
	unread := startAppend(gateway, "unread")
	latestDeadline := time.Now().Add(testTimeout)
	time.Sleep(600 * time.Millisecond)
	leader.pause.Unlock()
	requireOffset(t, blocking, 1)
	requireOffset(t, unread, 2)
	if excess := leader.lastDeadline.Load().(time.Time).Sub(latestDeadline); excess > 0 {
		t.Errorf("the leader's deadline is %s after the gateway's", excess)
	}
}

func TestVoterClockIgnoresLateStatementsAndFollowsJumps(t *testing.T) {
	var voter voterClock
	now := clock.Instant(time.Minute)
	if converted := voter.convertTime(now); converted != 0 {
		t.Errorf("without a statement the time is %d, expected 0", converted)
	}
	for _, step := range []struct {
		name                             string
		interval, stated, expectedOffset time.Duration
	}{
		{"the first statement", time.Second, time.Hour, time.Hour},
		{"a statement that waited through a pause", time.Second, time.Hour - time.Second, time.Hour},
		{"the member's clock has stopped for an hour", time.Second, 2 * time.Hour, 2 * time.Hour},
		{"the voter's clock has stopped for an hour", time.Hour, time.Hour, time.Hour},
	} {
		now = now.Add(step.interval)
		if voter.observeStatement(now, now.Add(step.stated)); voter.convertTime(now).Sub(now) != step.expectedOffset {
			t.Errorf("%s: the offset is %s, expected %s", step.name, voter.convertTime(now).Sub(now), step.expectedOffset)
		}
	}
}
