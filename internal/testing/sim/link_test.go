package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// newHostPair returns two running hosts without members, and a network that adds no delay of its own.
func newHostPair() (c *cluster, sender, receiver *host) {
	c = newCluster(rand.New(rand.NewPCG(1, 0)), settings{}, nil)
	c.network.networkConditions = networkConditions{isOrdered: true}
	sender, receiver = c.addHost("sender"), c.addHost("receiver")
	sender.isRunning, receiver.isRunning = true, true
	return c, sender, receiver
}

// measureTransitTimes sends count messages, and returns the times of those that arrive. It fails if a connection reorders them.
func measureTransitTimes(t *testing.T, path route, count, payloadBytes int, interval time.Duration) (transitTimes []time.Duration) {
	c := path.from.cluster
	for index := range count {
		sentAt := c.now
		c.network.sendOnce(path, payloadBytes, func() {
			if path.channel != channelDatagram && index != len(transitTimes) {
				t.Fatalf("message %d arrived after %d others", index, len(transitTimes))
			}
			transitTimes = append(transitTimes, c.now.Sub(sentAt))
		})
		c.runFor(interval)
	}
	c.runFor(time.Minute)
	return transitTimes
}

func TestDelaysOfHostsAndLinkAddUpInOneDirection(t *testing.T) {
	c, sender, receiver := newHostPair()
	sender.egress.delay, receiver.ingress.delay = 10*time.Millisecond, 20*time.Millisecond
	c.network.links[sender.index][receiver.index].linkConditions = linkConditions{delay: 40 * time.Millisecond, jitter: 5 * time.Millisecond}
	path := route{sender, receiver, channelControl}
	forth, back := measureTransitTimes(t, path, 100, 0, time.Millisecond), measureTransitTimes(t, path.reverse(), 100, 0, time.Millisecond)
	if low, high := slices.Min(forth), slices.Max(forth); low < 70*time.Millisecond || high > 75*time.Millisecond || low == high || slices.Max(back) != 0 {
		t.Errorf("messages take %s to %s and %s back, expected 70 to 75 ms and 0", low, high, slices.Max(back))
	}
}

func TestLossDelaysAConnectionAndDropsDatagrams(t *testing.T) {
	const count = 10_000
	_, sender, receiver := newHostPair()
	sender.egress.linkConditions = linkConditions{delay: 5 * time.Millisecond, packetLossRatio: 0.03}
	if arrivedCount := len(measureTransitTimes(t, route{sender, receiver, channelDatagram}, count, 0, time.Millisecond)); arrivedCount < 9600 || arrivedCount > 9800 {
		t.Errorf("%d of %d datagrams arrived, expected about 97%%", arrivedCount, count)
	}
	path := route{sender, receiver, channelControl}
	sparse, dense := measureTransitTimes(t, path, count, 0, 10*time.Second), measureTransitTimes(t, path, count, 0, time.Millisecond)
	if len(sparse) != count || getQuantile(sparse, 0.95) != 5*time.Millisecond || getQuantile(sparse, 0.98) < minRetransmissionTimeout {
		t.Errorf("%d sparse messages arrived, with a p95 of %s and a p98 of %s; expected that 3%% wait for a timeout", len(sparse), getQuantile(sparse, 0.95), getQuantile(sparse, 0.98))
	}
	if len(dense) != count || getQuantile(dense, 0.85) == 5*time.Millisecond || getQuantile(dense, 0.98) >= minRetransmissionTimeout {
		t.Errorf("%d dense messages arrived, with a p85 of %s and a p98 of %s; expected that many wait briefly behind a lost one", len(dense), getQuantile(dense, 0.85), getQuantile(dense, 0.98))
	}
}

func TestFullLinkQueuesBatchesAndBoundsTheDelayOfOtherConnections(t *testing.T) {
	c, sender, receiver := newHostPair()
	sender.egress.bytesPerSecond = 1_000_000
	var heartbeatAt clock.Instant
	c.schedule(time.Second, func() { c.network.sendOnce(route{sender, receiver, channelControl}, 0, func() { heartbeatAt = c.now }) })
	batches := measureTransitTimes(t, route{sender, receiver, channelData}, 200, 10_000-headerBytes, 0)
	if heartbeatDelay := heartbeatAt.Sub(0) - time.Second; slices.Max(batches) != 2*time.Second || heartbeatDelay != maxSharedQueueDelay {
		t.Errorf("2 MB took %s and a heartbeat %s, expected 2s and %s", slices.Max(batches), heartbeatDelay, maxSharedQueueDelay)
	}
}

func TestInputsWaitInOrderForTheCPU(t *testing.T) {
	_, sender, receiver := newHostPair()
	path := route{sender, receiver, channelControl}
	receiver.setCPU(cpuConditions{inputCost: time.Millisecond})
	if last := slices.Max(measureTransitTimes(t, path, 100, 0, 0)); last != 99*time.Millisecond {
		t.Errorf("the last of 100 inputs began after %s, expected 99ms", last)
	}
	receiver.setCPU(cpuConditions{runDuration: 30 * time.Millisecond, pauseDuration: 10 * time.Millisecond})
	if waits := measureTransitTimes(t, path, 400, 0, time.Millisecond); getQuantile(waits, 0.75) != 0 || slices.Max(waits) != 10*time.Millisecond {
		t.Errorf("the p75 is %s and the longest wait %s, expected 0 and the pause of 10ms", getQuantile(waits, 0.75), slices.Max(waits))
	}
}
