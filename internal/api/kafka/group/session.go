package kafkagroup

import (
	"cmp"
	"context"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorlog/quorlog/internal/base/event"
)

// Sender is how a request identifies its consumer.
type Sender struct {
	GroupName  string
	Generation int32
	MemberID   string
	InstanceID *string
}

func (c *Coordinator) getUnknownGroupError(ctx context.Context, groupName string) error {
	_, err := c.getReplaceableClaim(ctx, groupName)
	return cmp.Or[error](err, kerr.UnknownMemberID)
}

// lockSender renews the session of a consumer of the current generation. Without an error, the group is locked.
func (c *Coordinator) lockSender(ctx context.Context, sender Sender) (*group, *consumer, error) {
	current := c.lockGroup(sender.GroupName)
	if current == nil {
		return nil, nil, c.getUnknownGroupError(ctx, sender.GroupName)
	}
	found, err := current.findConsumer(sender.MemberID, sender.InstanceID)
	if err = cmp.Or(err, current.authorizeSender(ctx, sender.MemberID, nil)); err == nil && sender.Generation != current.generation {
		err = kerr.IllegalGeneration
	}
	if found == nil {
		// An outdated group lacks the member IDs that a later coordinator has issued.
		return nil, nil, cmp.Or(current.unlockAndCheckClaim(ctx), err)
	}
	if err != nil {
		current.mutex.Unlock()
		return nil, nil, err
	}
	found.renewSession()
	return current, found, nil
}

// RecordHeartbeat also finds out whether another member has taken the group, or should.
func (c *Coordinator) RecordHeartbeat(ctx context.Context, sender Sender) error {
	checkContext, cancel := context.WithTimeout(ctx, claimCheckTimeout)
	defer cancel()
	coordinatorName, claim, checkError := c.FindCoordinator(checkContext, sender.GroupName)
	isPartitioned := checkError != nil && c.config.IsPartitioned != nil && c.config.IsPartitioned()
	current, _, err := c.lockSender(ctx, sender)
	if err != nil {
		return err
	}
	defer current.mutex.Unlock()
	// The sender learned its generation before the check, so claim is not older than the group's.
	if isPartitioned || checkError == nil && (claim != current.claim || coordinatorName != c.config.Name) {
		current.unloadGroup()
		return kerr.NotCoordinator
	}
	if current.state == statePreparing {
		return kerr.RebalanceInProgress
	}
	return nil
}

// GetCommitFence returns the condition under which the sender may write the group's cursors. A
// sender with a negative generation is outside the group, and may write only while it is empty.
func (c *Coordinator) GetCommitFence(ctx context.Context, sender Sender) (event.StateCondition, error) {
	if sender.Generation < 0 {
		claim, err := c.getReplaceableClaim(ctx, sender.GroupName)
		if current := c.lockGroup(sender.GroupName); current != nil {
			err = cmp.Or[error](current.unlockAndCheckClaim(ctx), kerr.UnknownMemberID)
		} else if err == nil && getUnloadedState(claim) != stateEmpty {
			err = kerr.UnknownMemberID
		}
		return claim.Fence, err
	}
	current, _, err := c.lockSender(ctx, sender)
	if err != nil {
		return event.StateCondition{}, err
	}
	defer current.mutex.Unlock()
	if current.state == stateCompleting {
		err = kerr.RebalanceInProgress
	}
	return current.claim.Fence, err
}

// LeaveGroup removes the sender, which its InstanceID names if its MemberID is empty. It ignores the generation.
func (c *Coordinator) LeaveGroup(ctx context.Context, sender Sender) error {
	current := c.lockGroup(sender.GroupName)
	if current == nil {
		return c.getUnknownGroupError(ctx, sender.GroupName)
	}
	defer current.mutex.Unlock()
	if err := current.authorizeSender(ctx, sender.MemberID, sender.InstanceID); err != nil {
		return err
	}
	if !current.removeConsumers(func(c *consumer) bool {
		return c.id == sender.MemberID || sender.MemberID == "" && c.hasInstanceID(sender.InstanceID)
	}) {
		return kerr.UnknownMemberID
	}
	return nil
}
