package voter

import (
	"context"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// featureLevel learns the cluster's feature level from the log, and raises it on the leader.
//
// The level is the highest among the committed batches. Raft thus decides it like any other
// entry: a voter that cannot read the batch cannot store it, and cannot win a later election.
type featureLevel struct {
	consensus *consensus
	// startIndex was committed before this process started. Only the replicated state knows the
	// level through it; later batches pass through observeCommitted.
	startIndex event.Index
	// peerVersions is from each voter's latest connection. The consensus mutex guards it.
	peerVersions [raft.MaxVoters]wire.Version
}

// newFeatureLevel must be called before the replica's first input.
func newFeatureLevel(c *consensus, startIndex event.Index) *featureLevel {
	f := &featureLevel{consensus: c, startIndex: startIndex}
	f.observeVoter(c.self, wire.CurrentVersion)
	c.replica.SetHealth(f.getHealth())
	return f
}

// getHealth returns the fields that depend on the feature level.
func (f *featureLevel) getHealth() raft.Health {
	isKnown := f.refreshFromState()
	// The identity also has the levels that peers stated.
	level, _ := f.consensus.state.GetFeatureLevel()
	return raft.Health{IsIneligible: !isKnown, IsFeatureLevelUnknown: !isKnown, FeatureLevel: level}
}

// refreshFromState reports whether this voter knows the level of its whole committed log. Until
// then it must not lead, because its sequencer would apply the rules of a lower level.
func (f *featureLevel) refreshFromState() (isKnown bool) {
	level, logPosition := f.consensus.state.GetFeatureLevel()
	f.consensus.identity.RaiseFeatureLevel(level)
	return logPosition.Index >= f.startIndex || f.consensus.identity.FeatureLevel() == wire.MaxFeatureLevel
}

// observeCommitted runs before the sequencer learns of the commit.
func (f *featureLevel) observeCommitted(batches []event.Batch) {
	for _, batch := range batches {
		f.consensus.identity.RaiseFeatureLevel(batch.FeatureLevel())
	}
}

// observeVoter requires the consensus mutex. A new cluster forms only after every pair of voters
// has connected, so its first leader knows all versions.
func (f *featureLevel) observeVoter(id raft.VoterID, version wire.Version) {
	f.peerVersions[id] = version
	f.consensus.replica.SetInitialFeatureLevel(wire.FeatureLevel(slices.Min(f.peerVersions[:f.consensus.voterCount])))
}

// run returns once the log has the highest level.
func (f *featureLevel) run(ctx context.Context) {
	c := f.consensus
	for blockedAt := time.Now(); notify.Sleep(ctx, featureCheckInterval); {
		level, _ := c.state.GetFeatureLevel()
		switch {
		case level == wire.MaxFeatureLevel:
			c.logger.Info("the log has the highest feature level", "feature_level", level)
			return
		case !f.isEveryMemberCurrent():
			blockedAt = time.Now()
		case time.Since(blockedAt) >= featureRaiseDelay:
			f.proposeRaise(ctx)
		}
	}
}

// proposeRaise does nothing unless this voter leads. A lost proposal is repeated after featureRaiseDelay.
func (f *featureLevel) proposeRaise(ctx context.Context) {
	c := f.consensus
	summary := c.getSummary()
	if !summary.IsServing {
		return
	}
	c.pipeline.SubmitFeatureLevel(summary.Term, wire.MaxFeatureLevel)
	ctx, cancel := context.WithTimeout(ctx, featureRaiseDelay)
	defer cancel()
	// run reads the result.
	_ = c.state.WaitUntil(ctx, func(machine *logstate.Machine) bool { return machine.FeatureLevel() == wire.MaxFeatureLevel })
}

// isEveryMemberCurrent requires a connection to every voter, since an absent one may return with any release.
// Each must be verified, so that the first assignments name the slots' true owners.
func (f *featureLevel) isEveryMemberCurrent() bool {
	c := f.consensus
	if len(c.identity.GetPeerVersions().Older) > 0 {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id := range raft.VoterID(c.voterCount) {
		if conn := c.mesh.peers[id][laneControl].outbound; id != c.self && (conn == nil || conn.Version() < wire.CurrentVersion) {
			return false
		}
	}
	return c.replica.AreAllVotersVerified()
}
