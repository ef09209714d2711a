package sim

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/detect/slowleader"
)

func (v *voter) tickNode() {
	usage := slowleader.CPUUsage{Duration: v.unreportedCPUTime, CoreCount: 1}
	v.unreportedCPUTime = 0
	v.applyReplicaInput(func(now clock.Instant) {
		if v.node.Tick(now, usage); v.cluster.isAlwaysQueueing {
			v.replica.ReportQueueing(now)
		}
	})
}

func (v *voter) sendProbe(probe slowleader.Probe) {
	to := v.selectRoute(probe.To)
	path := route{v.host, to.host, channelData}
	if probe.IsUrgent {
		path.channel = channelControl
	}
	v.cluster.network.send(path, probe.PaddingBytes, func() {
		if !areDiverged(to, v) {
			to.applyReplicaInput(func(now clock.Instant) { to.node.Policy.Step(now, &probe) })
		}
	})
}

// reportPackets stands for the kernel's counters of the connections to the other voters.
func (v *voter) reportPackets() {
	for id := range raft.VoterID(v.cluster.voterCount) {
		if id == v.id {
			continue
		}
		var total slowleader.PacketCounts
		for _, used := range []channel{channelControl, channelData} {
			packets := &v.cluster.network.streams[v.index][v.selectRoute(id).index][used].packets
			total.Add(*packets)
			*packets = slowleader.PacketCounts{}
		}
		v.node.Policy.ObservePackets(id, total)
	}
}
