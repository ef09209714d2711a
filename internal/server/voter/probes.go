package voter

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/detect/slowleader"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// frameProbe is a frame of transport.ChannelRaft. It holds a slowleader.Probe.
const frameProbe transport.Kind = 17

// probePadding is never written.
var probePadding [slowleader.MaxPaddingBytes]byte

// queueProbes is queueMessages for probes.
func (m *mesh) queueProbes(conns []*transport.Conn, probes []slowleader.Probe) []*transport.Conn {
	for i := range probes {
		probe := &probes[i]
		conn := m.peers[probe.To][laneData].outbound
		if probe.IsUrgent {
			conn = m.peers[probe.To][laneControl].outbound
		}
		if conn == nil {
			continue
		}
		m.encoder.Buffer = m.encoder.Buffer[:0]
		probe.Encode(&m.encoder)
		if conn.Queue(frameProbe, m.encoder.Buffer, probePadding[:probe.PaddingBytes]) == nil && !slices.Contains(conns, conn) {
			conns = append(conns, conn)
		}
	}
	return conns
}

func (c *consensus) receiveProbe(sender raft.VoterID, payload []byte) error {
	probe, err := slowleader.DecodeProbe(payload)
	if err != nil {
		return fmt.Errorf("the probe of %s: %w", c.getName(sender), err)
	}
	probe.From, probe.To = sender, c.self
	c.applyInput(func(now clock.Instant) { c.node.Policy.Step(now, &probe) })
	return nil
}

// segmentCounts holds the kernel's counters of one connection, which wrap around.
type segmentCounts struct{ sentCount, lostCount uint32 }

// reportPackets gives the policy the kernel's counters of the connections to each voter until ctx ends.
func (c *consensus) reportPackets(ctx context.Context) {
	var previous map[*transport.Conn]segmentCounts
	for notify.Sleep(ctx, slowleader.PacketCountInterval) {
		c.mutex.Lock()
		peers := c.mesh.peers
		c.mutex.Unlock()
		current := map[*transport.Conn]segmentCounts{}
		var totals [raft.MaxVoters]slowleader.PacketCounts
		for id, lanes := range peers {
			for _, conn := range []*transport.Conn{lanes[laneControl].outbound, lanes[laneControl].inbound, lanes[laneData].outbound, lanes[laneData].inbound} {
				if conn == nil {
					continue
				}
				var counts segmentCounts
				counts.sentCount, counts.lostCount = conn.GetSegmentCounts()
				if before, isKnown := previous[conn]; isKnown && counts.sentCount > 0 {
					// lostCount falls when an earlier retransmission turns out to be a duplicate.
					totals[id].Add(slowleader.PacketCounts{SentCount: uint64(counts.sentCount - before.sentCount), LostCount: uint64(max(0, int32(counts.lostCount-before.lostCount)))})
				}
				current[conn] = counts
			}
		}
		previous = current
		c.applyInput(func(clock.Instant) {
			for id := range c.voterCount {
				c.node.Policy.ObservePackets(raft.VoterID(id), totals[id])
			}
		})
	}
}

// cpuMeter measures the slowleader.CPUUsage of consecutive ticks.
type cpuMeter struct {
	usedDuration time.Duration
	coreCount    int
	// coreCountExpiresAt limits the system calls. The affinity can change at any time.
	coreCountExpiresAt clock.Instant
}

func (m *cpuMeter) measureUsage() slowleader.CPUUsage {
	if now := clock.Now(); now >= m.coreCountExpiresAt {
		m.coreCount, m.coreCountExpiresAt = budget.GetThreadLimit(), now.Add(slowleader.PacketCountInterval)
		var allowed unix.CPUSet
		if unix.SchedGetaffinity(0, &allowed) == nil {
			m.coreCount = min(m.coreCount, allowed.Count())
		}
	}
	previous := m.usedDuration
	m.usedDuration = budget.GetCPUTime()
	return slowleader.CPUUsage{Duration: m.usedDuration - previous, CoreCount: m.coreCount}
}
