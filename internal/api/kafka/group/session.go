package kafkagroup

import (
	"cmp"
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
)

// Sender is how a request identifies its consumer.
type Sender struct {
	GroupName  string
	Generation int32
	MemberID   string
	InstanceID *string
}

// admitSender renews the session of a consumer of the current generation.
func (g *group) admitSender(ctx context.Context, sender Sender) (*consumer, error) {
	found, err := g.findConsumer(sender.MemberID, sender.InstanceID)
	if err = cmp.Or(err, g.authorizeSender(ctx, sender.MemberID, nil)); err != nil {
		return nil, err
	}
	if sender.Generation != g.generation {
		return nil, kerr.IllegalGeneration
	}
	found.renewSession()
	return found, nil
}

// lockSender is admitSender on a group that is locked unless there is an error. It needs no leader read if the cached
// group admits the sender and isSufficient. A refusal always does, because it takes the consumer's partitions away.
func (c *Coordinator) lockSender(ctx context.Context, sender Sender, isSufficient func(*group) bool) (*group, *consumer, error) {
	if cached := c.lockCachedGroup(sender.GroupName); cached != nil {
		if found, err := cached.admitSender(ctx, sender); err == nil && isSufficient(cached) {
			return cached, found, nil
		}
		cached.unlock()
	}
	current, err := c.lockCurrentGroup(ctx, sender.GroupName)
	if err != nil {
		return nil, nil, err
	}
	found, err := current.admitSender(ctx, sender)
	if err != nil {
		current.unlock()
		return nil, nil, err
	}
	return current, found, nil
}

// RecordHeartbeat also finds out whether another member has taken the group, or should. It succeeds while the whole cluster has no leader.
func (c *Coordinator) RecordHeartbeat(ctx context.Context, sender Sender) error {
	checkContext, cancel := context.WithTimeout(ctx, entryCheckTimeout)
	defer cancel()
	_, entry, checkError := c.FindCoordinator(checkContext, sender.GroupName)
	if checkError != nil && c.unloadIfPartitioned() {
		return kerr.NotCoordinator
	}
	current, _, err := c.lockSender(ctx, sender, func(cached *group) bool { return checkError != nil || cached.isCurrent(entry) })
	if err != nil {
		return err
	}
	defer current.unlock()
	if current.state == statePreparing {
		return kerr.RebalanceInProgress
	}
	return nil
}

// GetCommitFence returns the condition under which the sender may write the group's cursors. A
// sender with a negative generation is outside the group, and may write only while it is empty.
//
// A fence also fails after a change that leaves the sender's generation valid, such as a new coordinator.
// The caller then asks again with that fence as failedFence, which is zero otherwise.
func (c *Coordinator) GetCommitFence(ctx context.Context, sender Sender, failedFence event.StateCondition) (event.StateCondition, error) {
	if sender.Generation < 0 {
		current, err := c.lockCurrentGroup(ctx, sender.GroupName)
		if err != nil {
			return event.StateCondition{}, err
		}
		defer current.unlock()
		if current.state != stateEmpty {
			return event.StateCondition{}, kerr.UnknownMemberID
		}
		return current.entry.Fence, nil
	}
	current, _, err := c.lockSender(ctx, sender, func(cached *group) bool {
		return cached.entry.Fence != failedFence && cached.state != stateCompleting
	})
	if err != nil {
		return event.StateCondition{}, err
	}
	defer current.unlock()
	if current.state == stateCompleting {
		return event.StateCondition{}, kerr.RebalanceInProgress
	}
	return current.entry.Fence, nil
}

// LeaveGroup removes the members together, and returns an error or nil for each. An InstanceID alone names a static one.
func (c *Coordinator) LeaveGroup(ctx context.Context, groupName string, members []kmsg.LeaveGroupRequestMember) (results []error, err error) {
	// A consumer closes its connection without waiting for the response.
	current, err := c.lockCurrentGroup(context.WithoutCancel(ctx), groupName)
	if err != nil {
		return nil, err
	}
	defer current.unlock()
	isLeaving, reason := map[*consumer]bool{}, "it left"
	for _, member := range members {
		if err := current.authorizeSender(ctx, member.MemberID, member.InstanceID); err != nil {
			return nil, err
		}
		static := current.findFirstConsumer(func(c *consumer) bool { return c.hasInstanceID(member.InstanceID) })
		if member.MemberID == "" && static != nil {
			member.MemberID = static.ID
		}
		found, err := current.findConsumer(member.MemberID, member.InstanceID)
		if results = append(results, err); err == nil {
			isLeaving[found] = true
		}
		if member.Reason != nil && *member.Reason != "" {
			reason = fmt.Sprintf("it left: %.255s", *member.Reason)
		}
	}
	if len(isLeaving) == 0 {
		return results, nil
	}
	return results, current.removeConsumers(func(c *consumer) bool { return isLeaving[c] }, reason)
}
