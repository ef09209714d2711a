package voter

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/server/member"
)

const (
	emptyVoterWarning = "this voter has no data, and waits for a cluster. If one exists, start its other voters, or run `quorlog restore`. " +
		"To start a new, empty log, run `quorlog cluster create`"
	restoredVoterWarning = "this voter has a restored log, and waits for `quorlog cluster create` to make it a cluster"
	pinnedVoterWarning   = "this voter has no data, and joins only cluster %s. Start that cluster's other voters. " +
		"To form another cluster, restart this voter without --cluster-id and without the file cluster-id in --credentials"
)

// creation keeps a voter that is in no cluster from forming one until an operator orders it.
type creation struct {
	consensus *consensus
	// pinnedID is member.Config.ClusterID.
	pinnedID   event.ClusterID
	isRestored bool
	// restoredTail is raft.DiskImage.Tail of a restored directory that is in no cluster.
	restoredTail []event.Batch
	// isRehearsalChecked is true once checkNewRehearsal has returned nil.
	isRehearsalChecked atomic.Bool
}

// newCreation must precede the replica's first input. It fails if image is from another cluster than config.ClusterID.
func newCreation(config member.Config, c *consensus, image raft.DiskImage) (*creation, error) {
	if storedID := c.replica.GetClusterID(); !storedID.IsZero() && !config.ClusterID.IsZero() && storedID != config.ClusterID {
		return nil, fmt.Errorf("--data-dir %s belongs to cluster %s, and this voter is pinned to cluster %s; "+
			"correct --data-dir, or else --cluster-id or the file cluster-id in --credentials", config.DataDirectory, storedID, config.ClusterID)
	}
	c.replica.PinCluster(config.ClusterID)
	created := &creation{consensus: c, pinnedID: config.ClusterID, isRestored: !image.RestoredFrom.IsZero()}
	if created.isRestored && !image.State.IsEstablished {
		created.restoredTail = slices.Clone(image.Tail)
	}
	return created, nil
}

// RunClusterCommand implements service.ClusterCommander.
func (r *creation) RunClusterCommand(ctx context.Context, command service.ClusterCommand) error {
	switch command.Action {
	case service.ActionCreate:
		return r.createCluster(ctx, command)
	case service.ActionCheckFork, service.ActionFork:
		return r.consensus.forker.runCommand(ctx, command)
	case service.ActionResume:
		return r.consensus.tieredLog.overrideSuccessor(ctx, command.SupersededBy)
	}
	return problem.Errorf(problem.InvalidRequest, "action is %.64q, which this voter's release lacks", command.Action)
}

// createCluster forms a cluster, and supersedes its parent, only before it returns. So a command that has ended has no later effect.
func (r *creation) createCluster(ctx context.Context, command service.ClusterCommand) error {
	c := r.consensus
	if !r.isAwaited() {
		if c.tieredLog.GetClusterID().IsZero() {
			return nil
		}
		if err := c.tieredLog.completeSuccession(ctx, command.AcceptsLoss, true); err != nil {
			return err
		}
		return r.checkNewRehearsal(ctx, command.AcceptsLoss)
	}
	if err := r.checkOrder(ctx, command); err != nil {
		return problem.Errorf(problem.InvalidRequest, "%v", err)
	}
	c.logger.Info("an operator ordered the creation of a cluster")
	c.applyInput(func(now clock.Instant) { c.replica.HoldBootstrap(now, false) })
	// A program that uses client.SendClusterCommand may send one order to each empty voter.
	if !command.IsRepeated && !r.isRestored {
		return nil
	}
	if !r.waitForFormation(ctx) || !r.isRestored {
		return nil
	}
	return c.tieredLog.completeSuccession(ctx, command.AcceptsLoss, false)
}

// checkNewRehearsal ends the command that forms the cluster, and its repeats. Once it has passed, the parent's later trims keep the objects.
func (r *creation) checkNewRehearsal(ctx context.Context, acceptsLoss bool) error {
	archiver, isNew := r.consensus.tieredLog.archiver, r.restoredTail != nil || r.consensus.forker.getOrder() != nil
	if archiver != nil && !acceptsLoss && !r.isRehearsalChecked.Load() {
		if err := archiver.CheckRehearsal(ctx, isNew); err != nil {
			return problem.Convert(err, problem.InvalidRequest)
		}
	}
	r.isRehearsalChecked.Store(true)
	return nil
}

func (r *creation) checkOrder(ctx context.Context, command service.ClusterCommand) error {
	switch archiver := r.consensus.tieredLog.archiver; {
	case !r.pinnedID.IsZero():
		return fmt.Errorf(pinnedVoterWarning, r.pinnedID)
	case archiver == nil:
		return archive.ReadRestoredStart(r.restoredTail).CheckWithoutArchive(command)
	default:
		return cmp.Or(archiver.CheckNewCluster(ctx, r.restoredTail, command), ctx.Err())
	}
}

// waitForFormation holds the bootstrap again, at the latest after creationOrderDuration.
func (r *creation) waitForFormation(ctx context.Context) (hasFormed bool) {
	c := r.consensus
	defer c.applyInput(func(now clock.Instant) { c.replica.HoldBootstrap(now, true) })
	ctx, cancel := context.WithTimeout(ctx, creationOrderDuration)
	defer cancel()
	_, err := c.waitUntil(ctx, func(summary *raft.Summary) bool { return summary.Phase != raft.PhaseBootstrapping })
	return err == nil
}

func (r *creation) isAwaited() bool {
	r.consensus.mutex.Lock()
	defer r.consensus.mutex.Unlock()
	return r.consensus.replica.AwaitsCreation()
}

func (r *creation) addStatus(status *service.Status) {
	switch status.AwaitsCreation = r.isAwaited(); {
	case !status.AwaitsCreation || r.consensus.mesh.isUnlisted():
	case !r.pinnedID.IsZero():
		status.Warnings = append(status.Warnings, fmt.Sprintf(pinnedVoterWarning, r.pinnedID))
	case r.isRestored:
		status.Warnings = append(status.Warnings, restoredVoterWarning)
	default:
		status.Warnings = append(status.Warnings, emptyVoterWarning)
	}
	if warning := r.consensus.mesh.describeUnnamedCluster(); warning != "" {
		status.Warnings = append(status.Warnings, warning)
	}
}

// logWait puts the reason in the log of a voter that still has no cluster after creationNoticeDelay.
func (r *creation) logWait(ctx context.Context) {
	var status service.Status
	if notify.Sleep(ctx, creationNoticeDelay) {
		r.addStatus(&status)
	}
	for _, warning := range status.Warnings {
		r.consensus.logger.Warn(warning)
	}
}
