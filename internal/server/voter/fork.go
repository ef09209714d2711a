package voter

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// A voter forks in these steps, and a crash in any of them loses nothing:
//
//  1. It stores the order in forkFileName, and restarts within its process.
//  2. Before it opens its store, it gives the directory the new ID and addresses.
//  3. It recovers together with all other voters; see raft.HardState.Fork.
//  4. It commits the lineage, unless another voter has.
//  5. With --supersede, the command has the leader complete the succession. The voter then removes the file.

// forkFileName is a checksummed file with a service.Fork in JSON.
const forkFileName = "fork"

const (
	awaitsForkWarning  = "--await-fork keeps this voter from serving; run `quorlog cluster fork`, or restart it without the flag if it is not a copy"
	forkedFlagWarning  = "the fork is complete; remove --await-fork, which would make this voter wait again after its next restart"
	pendingForkWarning = "this voter has forked from cluster %s, and waits until all voters have; repeat `quorlog cluster fork` if it has ended"
)

var (
	errForkOrdered         = fmt.Errorf("%w as a fork", service.ErrRestarting)
	errOutdatedForkCommand = errors.New("this client is of an earlier release, and lacks the step that supersedes the old cluster, so the fork would confirm no write; " +
		"run `quorlog cluster fork --supersede` with the voters' release")
)

// forker takes the order of `quorlog cluster fork`.
type forker struct {
	consensus *consensus
	config    member.Config
	// isHeld keeps the voter from elections, uploads and its peers. It is immutable.
	isHeld         bool
	hasLostBatches bool
	// lacksLineage is true from step 2 until this voter's state has the result of step 4.
	lacksLineage atomic.Bool

	mutex sync.Mutex
	// order is service.ForkStatus.Order.
	order *service.Fork
}

func getForkPath(config member.Config) string {
	return filepath.Join(config.DataDirectory, forkFileName)
}

// applyStoredFork is step 2. It returns nil without a stored order.
func applyStoredFork(config member.Config) (*service.Fork, error) {
	payload, err := vfs.ReadChecksummedFile(vfs.OS, getForkPath(config))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var order service.Fork
	if err = cmp.Or(err, json.Unmarshal(payload, &order)); err != nil {
		return nil, fmt.Errorf("read the unfinished fork in %s: %w; empty this data directory, so that the voter copies the log from the others", getForkPath(config), err)
	}
	parentID, clusterID, err := parseForkIDs(order)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(order.Voters, func(voter service.Endpoint) bool { return voter.Name == config.Name }) {
		return nil, fmt.Errorf("data directory %s has an unfinished fork of the voters %v, and --name is %q; check --name and --data-dir",
			config.DataDirectory, order.Voters, config.Name)
	}
	return &order, voterstore.ForkDirectory(vfs.OS, config.DataDirectory, parentID, clusterID, config.Name, order.Voters)
}

func parseForkIDs(order service.Fork) (parentID, clusterID event.ClusterID, _ error) {
	parentID, parentError := event.ParseClusterID(order.ParentID)
	clusterID, err := event.ParseClusterID(order.ClusterID)
	if _, isRestored := clusterID.GetRestoreOffset(); err == nil && (!isRestored || clusterID == parentID) {
		err = fmt.Errorf("cluster_id is %s, which is not the ID of a new fork", clusterID)
	}
	return parentID, clusterID, cmp.Or(parentError, err)
}

// newForker takes, as retained.fork, the result of applyStoredFork or an order that this process has completed.
func newForker(config member.Config, c *consensus, image raft.DiskImage, retained *restartState, wasCopied bool) (*forker, error) {
	order := retained.fork
	f := &forker{consensus: c, config: config, order: order, hasLostBatches: image.Freshness == raft.FreshnessLost}
	// A copy of the directory, or its move, leaves that fork and needs its own.
	if order != nil && (wasCopied || !slices.Contains(order.Voters, f.getEndpoint()) || order.ClusterID != image.State.ClusterID.String()) {
		f.order = nil
		if err := vfs.RemoveIfExists(vfs.OS, getForkPath(config)); err != nil {
			return nil, err
		}
	}
	f.lacksLineage.Store(f.order != nil)
	f.isHeld = config.AwaitsFork && f.order == nil && image.State.IsEstablished && !retained.hasServed
	return f, nil
}

func (f *forker) getEndpoint() service.Endpoint {
	return service.Endpoint{Name: f.config.Name, Address: f.config.AdvertiseAddress}
}

func (f *forker) hasCommittedLineage() bool { return !f.lacksLineage.Load() }

func (f *forker) getOrder() *service.Fork {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.order
}

// serveWhileHeld answers only for the status and the fork, until serving ends. The replica gets no input, and nothing is uploaded.
func (f *forker) serveWhileHeld(serving context.Context, reporter *statusReporter) error {
	c := f.consensus
	f.config.Logger.Warn(awaitsForkWarning)
	err := reporter.host.Serve(serving, member.Role{Reader: c.log, GetStatus: reporter.getStatus, ClusterCommander: c.creation})
	if cause := context.Cause(serving); err == nil && !errors.Is(cause, context.Canceled) {
		err = cause
	}
	return errors.Join(err, reporter.storage.store.Close())
}

// isForkable is false for a voter that its cluster has accepted, so that no election is an opportunity to fork a working cluster.
func (f *forker) isForkable() bool {
	phase := f.consensus.getSummary().Phase
	return f.isHeld || phase != raft.PhaseRestoring && phase != raft.PhaseVerified
}

// runCommand executes service.ActionCheckFork and service.ActionFork.
func (f *forker) runCommand(ctx context.Context, command service.ClusterCommand) error {
	if command.Fork == nil {
		return problem.Errorf(problem.InvalidRequest, "the action %q needs the field fork", command.Action)
	}
	order := *command.Fork
	if accepted := f.getOrder(); accepted != nil && accepted.ClusterID == order.ClusterID {
		return nil
	}
	lineage, err := f.checkOrder(order)
	if err == nil && f.needsSuccession(lineage) && !command.IsRepeated {
		err = errOutdatedForkCommand
	}
	if err == nil && command.Action == service.ActionCheckFork {
		err = f.checkParent(ctx, order, lineage)
	}
	if err == nil && command.Action == service.ActionFork {
		err = f.acceptOrder(order)
	}
	if err != nil {
		return problem.Errorf(problem.InvalidRequest, "%v", err)
	}
	return nil
}

// needsSuccession reports whether a fork with lineage confirms no write before step 5.
func (f *forker) needsSuccession(lineage archive.Lineage) bool {
	return lineage.Purpose == archive.PurposeSupersede && f.consensus.tieredLog.archiver != nil
}

func (f *forker) checkOrder(order service.Fork) (archive.Lineage, error) {
	lineage, err := buildLineage(order)
	compareNames := func(a, b service.Endpoint) int { return cmp.Compare(a.Name, b.Name) }
	switch ownID := f.consensus.identity.ClusterID(); {
	case err != nil:
	case ownID != lineage.ParentID:
		err = fmt.Errorf("this voter is in cluster %s, and the fork is of cluster %s", ownID, lineage.ParentID)
	case !f.config.ClusterID.IsZero():
		err = fmt.Errorf("this voter is pinned to cluster %s; restart it without --cluster-id and without the file cluster-id in --credentials", f.config.ClusterID)
	case !f.isForkable():
		err = fmt.Errorf("this voter takes part in cluster %s; to fork it all the same, restart it with --await-fork", ownID)
	case len(order.Voters) != f.consensus.voterCount || !slices.Contains(order.Voters, f.getEndpoint()) || !slices.IsSortedFunc(order.Voters, compareNames):
		err = fmt.Errorf("the fork has the voters %v, expected %d sorted ones with %v", order.Voters, f.consensus.voterCount, f.getEndpoint())
	}
	return lineage, err
}

// checkParent keeps a wrong --supersede from stopping a parent that runs, or from dropping its later batches.
func (f *forker) checkParent(ctx context.Context, order service.Fork, lineage archive.Lineage) error {
	c := f.consensus
	if lineage.Purpose == archive.PurposeSupersede {
		formerVoters := slices.DeleteFunc(slices.Clone(c.mesh.storedVoters), func(former service.Endpoint) bool {
			return slices.ContainsFunc(order.Voters, func(voter service.Endpoint) bool { return voter.Address == former.Address })
		})
		if address := c.mesh.host.FindRunningVoter(ctx, formerVoters); address != "" {
			return archive.NewRunningParentError(lineage.ParentID, "a voter answers at "+address)
		}
	}
	if c.tieredLog.archiver != nil {
		// The fork keeps the most up-to-date log, so the loss that another voter finds is none.
		last := c.tieredLog.LogPosition()
		return c.tieredLog.archiver.CheckParent(ctx, lineage, last.Index != order.LastIndex || last.EndOffset != order.EndOffset)
	}
	if lineage.Purpose == archive.PurposeSupersede && len(c.tieredLog.ListState(archive.StateKey)) > 0 {
		return archive.NewArchiveRequiredError(lineage.ParentID)
	}
	return nil
}

func buildLineage(order service.Fork) (archive.Lineage, error) {
	parentID, clusterID, err := parseForkIDs(order)
	return archive.Lineage{
		ClusterID: clusterID, ParentID: parentID, ForkOffset: order.EndOffset, Purpose: archive.Purpose(order.Purpose), PlannedEndOffset: order.CommitEndOffset,
	}, err
}

// acceptOrder is step 1.
func (f *forker) acceptOrder(order service.Fork) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.order != nil && f.order.ParentID == order.ParentID {
		return fmt.Errorf("this voter has just accepted the fork into cluster %s; run only one `quorlog cluster fork` at a time", f.order.ClusterID)
	}
	payload, err := json.Marshal(order)
	if err = cmp.Or(err, vfs.WriteChecksummedFile(vfs.OS, getForkPath(f.config), payload)); err != nil {
		return fmt.Errorf("store the fork: %w", err)
	}
	f.order = &order
	f.config.Logger.Warn("an operator ordered a fork", "parent_id", order.ParentID, "cluster_id", order.ClusterID, "end_offset", order.EndOffset)
	f.consensus.mesh.restart(errForkOrdered)
	return nil
}

// commitLineage is step 4, and the end of step 5.
func (f *forker) commitLineage(ctx context.Context) {
	order := f.getOrder()
	if order == nil {
		return
	}
	lineage, _ := buildLineage(*order) // applyStoredFork has parsed it.
	clusterID := lineage.ClusterID
	if f.needsSuccession(lineage) {
		lineage.ClusterID = event.ClusterID{}
	}
	for notify.Sleep(ctx, forkPollInterval) {
		entry, _ := f.consensus.state.Get(archive.LineageKey)
		stored, _ := archive.DecodeLineage(entry.Value) // The parent may have none.
		isCommitted := stored.ParentID == lineage.ParentID
		switch f.lacksLineage.Store(!isCommitted); {
		case isCommitted && stored.ClusterID == clusterID:
			if err := vfs.RemoveIfExists(vfs.OS, getForkPath(f.config)); err != nil {
				f.config.Logger.Warn("cannot remove the record of a completed fork", "error", err)
			}
			return
		case !isCommitted && f.consensus.getSummary().IsServing:
			// The condition keeps a late write from undoing step 5.
			write := lineage.BuildWrite()
			write.Condition = event.StateCondition{Key: write.Key, Version: entry.Version}
			_, _ = f.consensus.tieredLog.WriteState(ctx, write) // The next iteration repeats it.
		}
	}
}

func (f *forker) addStatus(status *service.Status) {
	order := f.getOrder()
	switch {
	case f.isHeld:
		status.State, status.WaitingFor, status.AcceptedAttestation, status.Warnings = service.StateRecovering, []string{}, "", []string{awaitsForkWarning}
	case order != nil && f.isForkable():
		status.AcceptedAttestation, status.Warnings = "", []string{fmt.Sprintf(pendingForkWarning, order.ParentID)}
	case f.config.AwaitsFork && !f.isForkable():
		status.Warnings = append(status.Warnings, forkedFlagWarning)
	}
	if order == nil && !f.isForkable() {
		return
	}
	last := f.consensus.tieredLog.LogPosition()
	status.Fork = &service.ForkStatus{
		Address: f.config.AdvertiseAddress, LastTerm: last.Term, LastIndex: last.Index, EndOffset: last.EndOffset,
		Voters:         slices.SortedFunc(slices.Values(f.consensus.mesh.seeds), func(a, b service.Endpoint) int { return cmp.Compare(a.Name, b.Name) }),
		HasLostBatches: f.hasLostBatches, Order: order,
	}
}
