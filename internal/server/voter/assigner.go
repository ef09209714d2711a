package voter

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// assigner commits the assignments that the leader's replica plans: the first ones, those of a wiped or copied
// directory at its slot's address, and those that an operator has requested.
type assigner struct {
	consensus *consensus
	// invitations has nil for a slot without a request. The consensus mutex guards it and the invitations' mutable fields.
	invitations [raft.MaxVoters]*invitation
	// ownRequestAt is when a request first named this leader's slot in ownRequestTerm. The mutex guards both.
	ownRequestTerm event.Term
	ownRequestAt   clock.Instant
}

// invitation is an operator's request that this leader works on.
type invitation struct {
	// request has no empty field but Zone.
	request service.AssignRequest
	term    event.Term
	cancel  context.CancelFunc

	expiryTime time.Time
	// dialError is from the last attempt to reach the process. With problem.InvalidRequest it ends the request.
	dialError error
}

// run returns when ctx ends.
func (a *assigner) run(ctx context.Context) {
	c := a.consensus
	defer c.applyInput(func(clock.Instant) { a.endInvitationsLocked(func(*invitation) bool { return true }) })
	for notify.Sleep(ctx, assignmentInterval) {
		c.mutex.Lock()
		summary := c.node.Summary
		a.endInvitationsLocked(func(i *invitation) bool {
			isDecided := uint32(c.replica.GetSlotState(raft.VoterID(i.request.Slot)).Generation) != i.request.IfGeneration
			return isDecided || !summary.IsServing || i.term != summary.Term || time.Now().After(i.expiryTime)
		})
		c.mutex.Unlock()
		if summary.IsServing {
			a.commitPlans(ctx)
		} else if _, err := c.waitUntil(ctx, func(s *raft.Summary) bool { return s.IsServing }); err != nil {
			return
		}
	}
}

func (a *assigner) endInvitationsLocked(shouldEnd func(*invitation) bool) {
	for slot, current := range a.invitations {
		if current != nil && shouldEnd(current) {
			current.cancel()
			a.invitations[slot], a.consensus.mesh.invitationConns[slot] = nil, nil
			a.consensus.replica.CancelInvitation(raft.VoterID(slot))
		}
	}
}

// commitPlans writes the table with every plan that is ready. A failed write is planned again.
func (a *assigner) commitPlans(ctx context.Context) {
	c := a.consensus
	var entry service.StateEntry
	var level wire.FeatureLevel
	_ = c.state.WaitUntil(ctx, func(machine *logstate.Machine) bool { // It does not wait.
		entry, _ = machine.Get(assignmentsKey)
		level = machine.FeatureLevel()
		return true
	})
	table := parseAssignmentTable(entry, c.identity.ClusterID(), c.voterCount)
	changed := a.applyPlans(&table)
	if len(changed) == 0 || level < wire.FeatureLevel4 {
		return
	}
	var value wire.Encoder
	table.encode(&value)
	write := service.StateWrite{Key: assignmentsKey, Value: value.Buffer, Condition: event.StateCondition{Key: assignmentsKey, Version: entry.Version}}
	if _, err := c.mesh.host.State.WriteState(ctx, write); err != nil {
		c.logger.Info("an assignment was not committed, and is planned again", "error", err)
		return
	}
	for _, assignment := range changed {
		c.logger.Info("assigned a voter slot", "voter", assignment.Name, "address", assignment.Address,
			"generation", assignment.Generation, "directory_id", assignment.DirectoryID)
	}
}

// applyPlans returns the assignments that it has put in table.
func (a *assigner) applyPlans(table *assignmentTable) (changed []service.VoterAssignment) {
	c := a.consensus
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for slot := range raft.VoterID(c.voterCount) {
		plan := c.replica.PlanAssignment(slot)
		if plan.State != raft.AssignmentReady || !plan.Assignment.Supersedes(table.listRecords()) {
			continue
		}
		assignment := c.mesh.describeSlotLocked(slot)
		if current := a.invitations[slot]; current != nil {
			assignment.Name, assignment.Zone = current.request.Name, current.request.Zone
		}
		// Any Version but 0 marks a record. Readers replace it.
		assignment.Generation, assignment.Version = uint32(plan.Assignment.Generation), 1
		assignment.DirectoryID, assignment.Address = plan.Assignment.DirectoryID, plan.Assignment.Address
		table.slots[slot], changed = assignment, append(changed, assignment)
	}
	return changed
}

// advanceRequest starts or renews the invitation for request, and describes the slot.
func (a *assigner) advanceRequest(request service.AssignRequest) (progress service.AssignProgress, err error) {
	c := a.consensus
	c.applyInput(func(now clock.Instant) {
		if !c.node.Summary.IsServing {
			err = problem.Errorf(problem.NotLeader, "%s is not the leader", c.getName(c.self))
			return
		}
		slot := raft.VoterID(request.Slot)
		current := c.mesh.describeSlotLocked(slot)
		request.Address, request.Name = cmp.Or(request.Address, current.Address), cmp.Or(request.Name, current.Name)
		request.Zone = cmp.Or(request.Zone, current.Zone)
		switch state := c.replica.GetSlotState(slot); {
		case !c.isTableCurrentLocked(slot):
			progress = service.AssignProgress{State: service.AssignWaiting, Detail: c.describeMissingRecordsLocked(slot)}
		case current.Address != request.Address || current.Name != request.Name || current.Zone != request.Zone:
			progress, err = a.inviteLocked(now, request, current)
		case state.IsVerified:
			progress = service.AssignProgress{State: service.AssignDone, Detail: "the voter owns the slot and votes"}
		case state.IsConnected:
			progress = service.AssignProgress{State: service.AssignRecovering, Detail: "the voter has the slot, and completes its log before it votes"}
		default:
			progress = service.AssignProgress{State: service.AssignWaiting, Detail: "the slot has that address, but no voter is connected there"}
		}
		progress.Assignment = current
	})
	return progress, err
}

// isTableCurrentLocked reports whether the first records exist, and this voter has read that of the slot's generation.
func (c *consensus) isTableCurrentLocked(slot raft.VoterID) bool {
	slots := c.mesh.table.slots
	return slots[c.self].Version != 0 && (slots[slot].Version == 0 || slots[slot].Generation >= uint32(c.replica.GetSlotState(slot).Generation))
}

func (c *consensus) describeMissingRecordsLocked(slot raft.VoterID) string {
	if state := c.replica.PlanAssignment(slot).State; state == raft.AssignmentBelowFeatureLevel {
		return state.Describe()
	}
	return "the leader has not read or committed the present assignments yet"
}

func (a *assigner) inviteLocked(now clock.Instant, request service.AssignRequest, current service.VoterAssignment) (service.AssignProgress, error) {
	c, slot := a.consensus, raft.VoterID(request.Slot)
	if err := a.checkRequestLocked(request, current); err != nil {
		return service.AssignProgress{}, err
	}
	if slot == c.self {
		return service.AssignProgress{State: service.AssignWaiting, Detail: a.transferLeadershipLocked(now)}, nil
	}
	a.endInvitationsLocked(func(i *invitation) bool {
		return i.request.Slot == request.Slot && (i.request != request || i.term != c.node.Summary.Term)
	})
	if a.invitations[slot] == nil {
		ctx, cancel := context.WithCancel(context.Background())
		a.invitations[slot] = &invitation{request: request, term: c.node.Summary.Term, cancel: cancel}
		c.replica.InviteLearner(now, slot, request.Address, raft.Generation(request.IfGeneration))
		go a.maintainConnection(ctx, a.invitations[slot])
	}
	invited, plan := a.invitations[slot], c.replica.PlanAssignment(slot)
	invited.expiryTime = time.Now().Add(invitationLifetime)
	progress := service.AssignProgress{State: service.AssignWaiting, Detail: plan.State.Describe()}
	switch {
	case errors.Is(invited.dialError, problem.InvalidRequest) || plan.State == raft.AssignmentRefused:
		a.endInvitationsLocked(func(i *invitation) bool { return i == invited })
		return progress, cmp.Or(invited.dialError, problem.Errorf(problem.InvalidRequest, "%s", progress.Detail))
	case plan.State == raft.AssignmentAwaitsLearner && invited.dialError != nil:
		progress.Detail = "the leader cannot reach a voter at " + request.Address + ": " + invited.dialError.Error()
	case plan.State == raft.AssignmentCopying:
		progress.State, progress.CopiedBatchCount, progress.CommittedBatchCount = service.AssignCopying, plan.LearnerIndex, c.node.Summary.Commit.Index
	}
	return progress, nil
}

// transferLeadershipLocked frees this leader's slot, and returns a description. The successor must have no request of its own.
// With one for every slot, each leader would otherwise transfer before it has made any assignment.
func (a *assigner) transferLeadershipLocked(now clock.Instant) string {
	const transferring = "the voter leads, and transfers leadership first"
	c := a.consensus
	if term := c.node.Summary.Term; term != a.ownRequestTerm {
		a.ownRequestTerm, a.ownRequestAt = term, now
	}
	if now.Sub(a.ownRequestAt) < requestCollectionDelay {
		return transferring
	}
	if a.invitations == [raft.MaxVoters]*invitation{} {
		c.replica.StartTransfer(now, raft.NoVoter)
		return transferring
	}
	for slot := range raft.VoterID(c.voterCount) {
		if slot != c.self && a.invitations[slot] == nil && c.replica.StartTransfer(now, slot) {
			return transferring
		}
	}
	return "the voter leads, and first completes the assignment of another slot"
}

func (a *assigner) checkRequestLocked(request service.AssignRequest, current service.VoterAssignment) error {
	c := a.consensus
	if current.Generation != request.IfGeneration {
		return problem.Errorf(problem.VersionConflict, "slot %d has generation %d, expected %d: it now belongs to %s at %s; see `quorlog voters list`",
			request.Slot, current.Generation, request.IfGeneration, current.Name, current.Address)
	}
	if c.voterCount == 1 {
		return problem.Errorf(problem.InvalidRequest, "a single voter has no peer from which another could recover; "+
			"move its data directory, and run `quorlog cluster fork`")
	}
	others := c.listAssignments().ListEndpoints()
	for slot, invited := range a.invitations[:c.voterCount] {
		if invited != nil && slot != request.Slot {
			others = append(others, service.Endpoint{Name: invited.request.Name, Address: invited.request.Address})
		}
	}
	for _, other := range slices.Delete(others, request.Slot, request.Slot+1) {
		if other.Name == request.Name || other.Address == request.Address {
			return problem.Errorf(problem.InvalidRequest, "another slot has the voter %s at %s; give each voter its own name and address", other.Name, other.Address)
		}
	}
	return nil
}

// maintainConnection connects the replica to the process at the invited address until ctx ends.
func (a *assigner) maintainConnection(ctx context.Context, invited *invitation) {
	c, slot := a.consensus, raft.VoterID(invited.request.Slot)
	for isRunning := true; isRunning; isRunning = notify.Sleep(ctx, invitationRedialDelay) {
		dialed, err := c.mesh.dialProcess(ctx, invited.request.Address, slot)
		err = a.checkProcess(invited.request, dialed.peer, err)
		c.mutex.Lock()
		if invited.dialError = err; err == nil && ctx.Err() == nil {
			c.mesh.invitationConns[slot] = dialed.conn
		}
		c.mutex.Unlock()
		if dialed.conn == nil {
			continue
		}
		stop := context.AfterFunc(ctx, dialed.conn.Close)
		if err == nil {
			_ = c.mesh.receiveMessages(dialed.conn, dialed.peer)
		}
		stop()
		dialed.conn.Close()
	}
}

// checkProcess turns each result of a dial that no repetition can improve into problem.InvalidRequest.
func (a *assigner) checkProcess(request service.AssignRequest, peer *peerProcess, dialError error) error {
	refuse := func(format string, arguments ...any) error {
		return problem.Errorf(problem.InvalidRequest, "the voter at %s "+format, append([]any{request.Address}, arguments...)...)
	}
	switch {
	case isMismatch(dialError):
		return refuse("is not part of this cluster (%v); start it with an empty data directory", dialError)
	case dialError != nil:
		return dialError
	case peer.Name != request.Name:
		return refuse("is named %q, expected %q; correct the address, or pass that name to rename the voter", peer.Name, request.Name)
	case peer.Address != request.Address:
		return refuse("advertises %s; use that address, or correct its --advertise", peer.Address)
	case peer.slot != raft.VoterID(request.Slot) && peer.table.clusterID.IsZero() && len(peer.table.slots) == a.consensus.voterCount:
		return errors.New("it has not restarted in the invited slot yet, which needs an empty data directory")
	case peer.slot != raft.VoterID(request.Slot):
		return refuse("has another slot's data directory, or another voter count in --voters; start it with an empty directory and %d voters", a.consensus.voterCount)
	}
	return nil
}
