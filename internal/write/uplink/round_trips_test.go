package uplink

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/detect/slowgateway"
)

func TestOnlyTheGatewayThatEchoesLateIsReportedSlow(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	startGateway := func(name string) (*Client, *atomic.Value) {
		client, evidence := cluster.newClient(name), new(atomic.Value)
		client.config.ReportSlowness = func(reported string) { evidence.Store(reported) }
		cluster.goroutines.Go(func() { client.Run(t.Context()) })
		waitUntil(t, name+" has a leader", func() bool { return client.GetLeadership().HasQuorum })
		return client, evidence
	}
	slow, slowEvidence := startGateway("slow")
	healthy, healthyEvidence := startGateway("healthy")
	// The receiving goroutine needs the mutex after each frame, so the ping's answer delays the next probe.
	starving, stopStarving := context.WithCancel(t.Context())
	cluster.goroutines.Go(func() {
		for starving.Err() == nil {
			slow.mutex.Lock()
			_ = slow.peers["a"].conn.Send(kindPing)
			time.Sleep(700 * time.Millisecond)
			slow.mutex.Unlock()
			time.Sleep(time.Millisecond)
		}
	})
	defer stopStarving()
	waitUntil(t, "the slow gateway is reported", func() bool { return slowEvidence.Load() != nil })
	if health := slow.GetHealth(); !strings.Contains(health.SlowEvidence, "round trip") || health.SlowEvidence != slowEvidence.Load() {
		t.Errorf("the health is %+v, expected the reported evidence %q", health, slowEvidence.Load())
	}
	if health := healthy.GetHealth(); healthyEvidence.Load() != nil || health.RoundTrip == 0 {
		t.Errorf("the other gateway's health is %+v, expected a round trip and no evidence", health)
	}
}

func FuzzDecodeProbe(f *testing.F) {
	fuzzCodec(f, encodeProbe, decodeProbe, slowgateway.Probe{SentAt: 7, RoundTrip: 300, PeerRoundTrip: 2, IsSlow: true})
}
