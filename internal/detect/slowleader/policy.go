// Package slowleader decides when a leader that is alive but slow transfers leadership, and to whom.
//
// All voters probe each other and exchange what they measure, so each has the same table of paths.
// The leader transfers if a majority measures it as slower than another voter, that lasts, its own
// load does not explain it, and the other voter stays fast in a load test of that load. A transfer starts a
// hold-down, which all voters learn. See journal/decisions/slow-leader.md.
//
// A Policy does no I/O, starts no goroutine and reads no clock. Package node drives it.
package slowleader

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/phi"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// Policy is one voter's part of the protocol. It is not safe for concurrent use.
type Policy struct {
	self       raft.VoterID
	voterCount int
	peerIDs    []raft.VoterID

	now, tickedAt, probeAt clock.Instant
	// resumedAt ends this process's last pause. A round trip that began earlier includes that pause.
	resumedAt clock.Instant
	peers     [raft.MaxVoters]peer
	// links is this voter's own report.
	links       [raft.MaxVoters]Link
	load        load
	loadTest    loadTest
	preferences Preferences
	// leading is nil unless this voter serves as the leader.
	leading *leading

	// holdDownTerm orders the hold-downs. If voters took the latest end instead, each probe's transit would extend it.
	holdDownTerm   event.Term
	holdDownEndsAt clock.Instant
	// holdDownVoter is the slow leader that began the hold-down, or raft.NoVoter if that is unknown.
	holdDownVoter raft.VoterID
	history       history

	probes []Probe
}

// NewPolicy returns a Policy without measurements.
func NewPolicy(self raft.VoterID, voterCount int, now clock.Instant) *Policy {
	p := &Policy{self: self, voterCount: voterCount, now: now, tickedAt: now, resumedAt: now, holdDownVoter: raft.NoVoter, history: newHistory()}
	for id := range raft.VoterID(voterCount) {
		if id != self {
			p.peerIDs = append(p.peerIDs, id)
			p.peers[id] = peer{model: phi.NewModel(roundTripBounds), unechoedSentAt: clock.Never, answeredAt: now}
		}
	}
	return p
}

// Tick advances time, every raft.TickInterval. It returns whether the voter has sent a new report,
// after which a leader calls Decide.
func (p *Policy) Tick(now clock.Instant, usage CPUUsage) (hasReported bool) {
	p.advanceTime(now)
	p.load.recordTick(now.Sub(p.tickedAt), usage)
	if p.tickedAt = now; usage.IsOverloaded && p.leading != nil {
		p.leading.overloadEndsAt = now.Add(overloadLifetime)
	}
	paddingBytes := p.tickLoadTest()
	if hasReported = now >= p.probeAt; hasReported {
		p.probeAt = now.Add(ProbeInterval - raft.TickInterval/2)
		for _, id := range p.peerIDs {
			p.links[id] = p.peers[id].getLink(now)
		}
	}
	for _, id := range p.peerIDs {
		if isPadded := paddingBytes > 0 && id != p.loadTest.leader; hasReported || isPadded {
			probe := p.newProbe(id)
			if probe.Echo = p.peers[id].takeEcho(now); isPadded {
				probe.PaddingBytes = paddingBytes
			}
			p.probes = append(p.probes, probe)
		}
	}
	return hasReported
}

func (p *Policy) advanceTime(now clock.Instant) {
	if pause := clock.MeasurePause(now, p.now.Add(raft.TickInterval)); pause > 0 {
		if p.resumedAt = now; p.leading != nil {
			p.leading.recordOwnPause(now, pause)
		}
	}
	p.now = now
}

func (p *Policy) newProbe(to raft.VoterID) Probe {
	return Probe{From: p.self, To: to, SentAt: p.now, Echo: clock.Never, Links: p.links, HoldDownTerm: p.holdDownTerm, HoldDown: p.GetHoldDown()}
}

func (p *Policy) newUrgentProbe(to raft.VoterID) Probe {
	probe := p.newProbe(to)
	probe.IsUrgent = true
	return probe
}

// Step processes a probe from another voter.
func (p *Policy) Step(now clock.Instant, probe *Probe) {
	p.advanceTime(now)
	if probe.HoldDownTerm > p.holdDownTerm {
		p.setHoldDown(probe.HoldDownTerm, min(probe.HoldDown, HoldDownDuration))
	}
	if probe.IsUrgent {
		if probe.LoadTestBytesPerSecond > 0 {
			p.startLoadTest(probe)
		} else if p.leading != nil && probe.LoadTestID == uint64(p.leading.requestedAt) {
			p.leading.loadTestDelay = probe.LoadTestDelay
		}
		return
	}
	sender := &p.peers[probe.From]
	sender.recordReport(now, probe)
	if p.resumedAt <= probe.Echo && probe.Echo <= now {
		sender.recordRoundTrip(now, now.Sub(probe.Echo))
	}
}

// ObservePackets reports what this voter has sent to voter id in the last PacketCountInterval.
func (p *Policy) ObservePackets(id raft.VoterID, counts PacketCounts) {
	packets := &p.peers[id].packets
	copy(packets[1:], packets[:])
	packets[0] = counts
}

// ObserveCommit reports newly committed batches, of which a leader has sent copyCount copies.
func (p *Policy) ObserveCommit(batches []event.Batch, copyCount int) {
	for _, batch := range batches {
		p.load.committedBytes += uint64(len(batch) * copyCount / max(1, len(p.peerIDs)))
	}
}

// TakeProbes returns the probes to send. They are valid until the next input.
func (p *Policy) TakeProbes() (probes []Probe) {
	probes, p.probes = p.probes, p.probes[:0]
	return probes
}

// GetMinRoundTrip returns the shortest recent round trip to voter id, or 0 if there was none.
func (p *Policy) GetMinRoundTrip(id raft.VoterID) time.Duration { return p.peers[id].minRoundTrip }

// StartHoldDown records that the leader of term has left because it was slow, and tells the other voters.
func (p *Policy) StartHoldDown(term event.Term) {
	p.setHoldDown(term, HoldDownDuration)
	for _, id := range p.peerIDs {
		p.probes = append(p.probes, p.newUrgentProbe(id))
	}
}

func (p *Policy) setHoldDown(term event.Term, duration time.Duration) {
	p.holdDownTerm, p.holdDownEndsAt, p.holdDownVoter = term, p.now.Add(duration), p.history.findLeader(term)
}

// ExtendHoldDown makes this voter's hold-down last until at least end. An extension applies to all voters.
func (p *Policy) ExtendHoldDown(end clock.Instant) {
	if end > p.holdDownEndsAt {
		p.holdDownEndsAt, p.holdDownVoter = end, raft.NoVoter
	}
}

// isHeldDown reports whether voter id may neither leave as slow nor take over for its preference. A voter that is more
// preferred than the slow leader is exempt from both. Each further hold-down then exempts fewer voters, so transfers cannot cycle.
func (p *Policy) isHeldDown(id raft.VoterID) bool {
	return p.GetHoldDown() > 0 && (p.holdDownVoter == raft.NoVoter || p.preferences[id] <= p.preferences[p.holdDownVoter])
}

// GetHoldDown returns the rest of the hold-down, or 0.
func (p *Policy) GetHoldDown() time.Duration { return max(0, p.holdDownEndsAt.Sub(p.now)) }
