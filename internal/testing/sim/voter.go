package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/detect/slowleader"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/server/voter/logclock"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// voter performs the effects of package node.
type voter struct {
	*host
	id      raft.VoterID
	address string
	disk    disk
	// rival is the other machine of this one's slot, or nil. Only the configured machine has one.
	rival *voter
	// prefersRival selects the machine that this one reaches if two have one address.
	prefersRival bool
	// isAttested passes to the next start, which continues the same process after a checkpoint.
	isAttested bool

	// The fields below belong to the running process.
	node *node.Consensus
	// replica and summary are those of node.
	replica  *raft.Replica
	summary  raft.Summary
	nonce    raft.Nonce
	reads    []pendingRead
	view     *feedplan.View
	intake   *intake
	state    stateReplica
	assigner assigner

	directoryID service.DirectoryID
	logClock    *logclock.Clock
	// uplink is nil unless the voter has clients of its own.
	uplink *uplink

	// leaderProbe is nil unless the monitor watches a leader.
	leaderProbe        *leaderProbeTarget
	monitorTimer       *timer
	acceptedProbeConns []*probeConn
	exitDetectionSteps int
}

func (c *cluster) addVoter(id raft.VoterID) *voter {
	machine := c.addHost(string(rune('A' + id)))
	v := &voter{host: machine, id: id, address: fmt.Sprint("host-", machine.index), disk: disk{data: vfs.NewMemory(), runtime: vfs.NewMemory()}}
	machine.boot = v.startVoter
	c.machines = append(c.machines, v)
	return v
}

func (v *voter) startVoter() {
	c := v.cluster
	image := v.openStore()
	v.directoryID = c.loadDirectoryID(v.disk.data)
	v.node = node.NewConsensus(raft.Config{
		Self: v.id, VoterCount: c.voterCount, Address: v.address, Limits: c.raftLimits,
		Random: rand.New(rand.NewPCG(c.random.Uint64(), 0)), IsAttested: v.isAttested, DirectoryID: v.directoryID,
	}, c.listVoterNames(), v.getTime(), image)
	v.isAttested, v.assigner = false, assigner{}
	v.replica, v.summary, v.reads = v.node.Replica, v.node.Summary, nil
	v.leaderProbe, v.monitorTimer = nil, v.newTimer(v.tickMonitor)
	v.view = feedplan.NewView(image.Committed, c.tailBytes)
	v.logClock = logclock.New(int(v.id), c.voterCount, v.getTime())
	v.openIndex()
	v.openState()
	if c.hasLocalClients {
		v.startUplink()
	}
	v.startGossip(service.RoleVoter, func(changed service.Member) {
		v.applyReplicaInput(func(now clock.Instant) { v.node.ObserveMember(now, changed) })
	})
	v.applyReplicaInput(func(clock.Instant) {})
	v.scheduleRepeatedly(raft.TickInterval, v.tickNode)
	v.node.ReplacesPausedLeader = c.replacesPausedLeader
	v.scheduleRepeatedly(slowleader.PacketCountInterval, v.reportPackets)
	v.scheduleRepeatedly(backgroundInterval, v.runBackgroundWork)
}

// applyReplicaInput gives the node an input and performs its effects.
func (v *voter) applyReplicaInput(input func(now clock.Instant)) { v.stepForPeer(nil, input) }

// stepForPeer sends the replies on the connection of request.
func (v *voter) stepForPeer(request *envelope, input func(now clock.Instant)) {
	c := v.cluster
	input(v.getTime())
	effects := v.node.TakeEffects(v.getTime())
	for _, message := range effects.Messages {
		v.sendToAddress(v.getPeerAddress(message.To), &message)
	}
	for _, message := range effects.Invitations {
		v.sendToAddress(message.Address, &message)
	}
	for _, message := range effects.Replies {
		v.sendMessage(envelope{Message: &message, receiver: request.sender, receiverAddress: request.senderAddress, isReceiverDialer: !request.isReceiverDialer})
	}
	for _, probe := range effects.Probes {
		v.sendProbe(probe)
	}
	for _, notice := range effects.Notices {
		c.tracef("%s %s, term %d, peer %d", v.name, notice.Kind, notice.Term, notice.Peer)
		if notice.Kind == raft.NoticeElected {
			c.checker.observeElection(v, notice.Term)
		}
	}
	v.queueWrites(effects.Writes)
	c.checker.observeCommit(v, effects.Committed)
	c.checker.requireSuccess(v.view.Append(v.getTime(), effects.Committed))

	if c.hasPromptIndex {
		v.indexBatches(effects.Committed)
	}
	if effects.HasNewLeaderProbeTarget {
		v.setLeaderProbeTarget(effects.LeaderProbeTarget)
	}
	v.monitorTimer.requestCall(v.node.Monitor.NextDeadline())

	v.summary = v.node.Summary
	if v.summary.Phase != effects.Previous.Phase {
		c.tracef("%s is %s in term %d", v.name, v.summary.Phase, v.summary.Term)
		c.checker.observePhase(v)
	}
	if effects.IsAnnouncementDue {
		v.announceLeadership()
	}
	v.intake.addControls(effects.Controls)
	v.answerReads()
}

// envelope is a message between two machines.
type envelope struct {
	*raft.Message
	sender, receiver               *voter
	senderAddress, receiverAddress string
	// isReceiverDialer is true on a connection that the receiver has dialed.
	isReceiverDialer bool
}

// codecRatio is the share of messages that pass through the wire format, which is slow.
const codecRatio = 0.05

func (v *voter) sendToAddress(address string, message *raft.Message) {
	v.sendMessage(envelope{Message: message, receiver: v.resolveAddress(message.To, address), receiverAddress: address})
}

func (v *voter) sendMessage(sent envelope) {
	c, message, to := v.cluster, sent.Message, sent.receiver
	sent.sender, sent.senderAddress = v, v.address
	if message.From == v.id {
		v.nonce = message.Nonce
	} else {
		c.forwardedBatchCount += len(message.Batches)
	}
	c.checker.observeMessage(v, message)
	if to.address != sent.receiverAddress || c.interceptMessage != nil && c.interceptMessage(sent) {
		return
	}
	if c.drawChance(codecRatio) {
		var encoder wire.Encoder
		message.Encode(&encoder, wire.CurrentVersion)
		decoded, err := raft.DecodeMessage(append(encoder.Buffer, slices.Concat(message.Batches...)...), wire.CurrentVersion)
		c.checker.requireSuccess(err)
		sent.Message = &decoded
	}
	// On a real connection, a reading precedes the first message.
	wallTime := v.readWallClock()
	path := route{v.host, to.host, channelControl}
	if message.Kind.IsBulk() {
		path.channel = channelData
	}
	c.network.send(path, feedplan.CountBytes(message.Batches), func() {
		to.logClock.ObserveReading(to.getTime(), int(v.id), wallTime)
		to.receiveMessage(sent)
	})
}

func (v *voter) receiveMessage(sent envelope) {
	if v.address != sent.receiverAddress || areDiverged(v, sent.sender) {
		return
	}
	if !v.passesDialCheck(sent) {
		v.stepForPeer(&sent, func(now clock.Instant) { v.node.StepUndialed(now, sent.Message) })
		return
	}
	if v.node.IsFromLeader(sent.Message) {
		v.exitDetectionSteps = 0
	}
	v.stepForPeer(&sent, func(now clock.Instant) { v.node.Step(now, sent.Message) })
}

func (v *voter) passesDialCheck(sent envelope) bool {
	id := sent.sender.id
	return v.cluster.skipsDialCheck || sent.isReceiverDialer || v.getPeerAddress(id) == sent.senderAddress && v.selectRoute(id) == sent.sender
}

func (v *voter) isVerified() bool { return v.isRunning && v.summary.Phase == raft.PhaseVerified }

func (v *voter) getWaitReason() raft.WaitReason {
	if !v.isRunning {
		return raft.WaitReasonNone
	}
	waitReason, _ := v.replica.FindWaitReason()
	return waitReason
}
