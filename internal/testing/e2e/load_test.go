package e2e

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/tools/checker"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

// testLoad records what its clients send and receive, and checks that against P1 to P5.
type testLoad struct {
	*loadgen.Generator
	cluster    testCluster
	isFinished bool
}

func (c testCluster) startLoad() *testLoad {
	c.t.Helper()
	generator, err := loadgen.Start(newWaitContext(c.t), loadgen.Config{
		Servers: c.ListMembers().ListAddresses(), Credentials: c.GetClientSource(), Rate: 300, Producers: 8, Timeout: waitTimeout, IsMixed: true,
	})
	requireNoError(c.t, err)
	load := &testLoad{Generator: generator, cluster: c}
	// The load of a failed test would otherwise reach the next cluster on the same ports.
	c.t.Cleanup(func() {
		if !load.isFinished {
			result, err := load.Finish()
			c.t.Logf("the load ended with: %v", errors.Join(err, result.Err()))
		}
	})
	load.waitForProgress()
	return load
}

// waitForProgress waits until the appends of the next half second are being acknowledged.
func (l *testLoad) waitForProgress() {
	l.cluster.t.Helper()
	l.waitForProgressAfter(500 * time.Millisecond)
}

// waitForProgressAfter waits until the appends that are sent after delay are being acknowledged.
func (l *testLoad) waitForProgressAfter(delay time.Duration) {
	l.cluster.t.Helper()
	waitForProgressSince(l.cluster.t, l.Generator, clock.Now().Add(delay))
}

func waitForProgressSince(t testing.TB, generator *loadgen.Generator, instant clock.Instant) {
	t.Helper()
	waitUntil(t, func() error {
		if !generator.HasProgressSince(instant) {
			return errors.New("no new append was acknowledged")
		}
		return nil
	})
}

// verifyTrace ends the load. It requires that no append failed, that no promise was broken,
// and that every running member serves the same log from offset 0.
func (l *testLoad) verifyTrace(outages ...checker.Outage) loadgen.Result {
	t := l.cluster.t
	t.Helper()
	l.cluster.waitUntilReady()
	l.waitForProgress()
	l.isFinished = true
	result, err := l.Finish(outages...)
	requireNoError(t, errors.Join(err, result.Err()))
	if !result.IsVerified || result.AcknowledgedCount == 0 {
		t.Fatalf("result = %+v, expected verified appends", result)
	}
	leader, _ := l.cluster.findLeader()
	expected := readLog(t, l.cluster.GetMember(leader))
	for _, member := range l.cluster.ListMembers() {
		if l.cluster.IsRunning(member.Name) && !reflect.DeepEqual(readLog(t, member), expected) {
			t.Errorf("%s and the leader %s serve different logs", member.Name, leader)
		}
	}
	return result
}
