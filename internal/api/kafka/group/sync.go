package kafkagroup

import (
	"bytes"
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// SyncGroup returns the sender's assignment, once the group's first consumer has sent all of them and they are stored.
func (c *Coordinator) SyncGroup(ctx context.Context, request *kmsg.SyncGroupRequest) (*kmsg.SyncGroupResponse, error) {
	sender := Sender{GroupName: request.Group, Generation: request.Generation, MemberID: request.MemberID, InstanceID: request.InstanceID}
	current, synced, err := c.lockSender(ctx, sender, func(*group) bool { return false })
	if err != nil {
		return nil, err
	}
	waiter := make(chan outcome, 1)
	switch {
	case request.ProtocolType != nil && *request.ProtocolType != current.protocolType, request.Protocol != nil && *request.Protocol != current.protocol:
		waiter <- outcome{err: kerr.InconsistentGroupProtocol}
	case current.state == stateStable:
		waiter <- outcome{synced: current.buildSyncResponse(synced)}
	case current.state == stateCompleting:
		synced.endWait(outcome{err: kerr.RebalanceInProgress})
		if synced.waiter = waiter; synced == current.consumers[0] {
			current.applyAssignments(request.GroupAssignment)
		}
	default:
		waiter <- outcome{err: kerr.RebalanceInProgress}
	}
	current.unlock()
	result := current.awaitOutcome(ctx, waiter)
	return result.synced, result.err
}

// applyAssignments ends the waits of all consumers, also after an error.
func (g *group) applyAssignments(assignments []kmsg.SyncGroupRequestGroupAssignment) {
	assignmentsByID := make(map[string][]byte, len(g.consumers))
	for _, assignment := range assignments {
		assignmentsByID[assignment.MemberID] = assignment.MemberAssignment
	}
	for _, current := range g.consumers {
		if current.Assignment = bytes.Clone(assignmentsByID[current.ID]); !current.reserveMemory() {
			_ = g.unloadGroup(g.refuseAsTooLarge(errMemoryExhausted))
			return
		}
	}
	if g.setState(stateStable); g.storeGroup() != nil {
		return
	}
	for _, current := range g.consumers {
		current.endWait(outcome{synced: g.buildSyncResponse(current)})
	}
}

func (g *group) buildSyncResponse(receiver *consumer) *kmsg.SyncGroupResponse {
	return &kmsg.SyncGroupResponse{ProtocolType: new(g.protocolType), Protocol: new(g.protocol), MemberAssignment: receiver.Assignment}
}
