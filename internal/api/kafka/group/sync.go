package kafkagroup

import (
	"bytes"
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// SyncGroup returns the sender's assignment, once the group's first consumer has sent all of them.
func (c *Coordinator) SyncGroup(ctx context.Context, sender Sender, assignments []kmsg.SyncGroupRequestGroupAssignment) ([]byte, error) {
	current, synced, err := c.lockSender(ctx, sender)
	if err != nil {
		return nil, err
	}
	waiter := make(chan outcome, 1)
	switch current.state {
	case stateStable:
		waiter <- outcome{assignment: synced.assignment}
	case stateCompleting:
		synced.endWait(outcome{err: kerr.RebalanceInProgress})
		if synced.waiter = waiter; synced == current.consumers[0] {
			current.applyAssignments(assignments)
		}
	default:
		waiter <- outcome{err: kerr.RebalanceInProgress}
	}
	current.mutex.Unlock()
	result := current.awaitOutcome(ctx, waiter)
	return result.assignment, result.err
}

func (g *group) applyAssignments(assignments []kmsg.SyncGroupRequestGroupAssignment) {
	for _, assignment := range assignments {
		if assignee, err := g.findConsumer(assignment.MemberID, nil); err == nil {
			if assignee.assignment = bytes.Clone(assignment.MemberAssignment); !assignee.reserveMemory() {
				g.unloadGroup()
				return
			}
		}
	}
	g.setState(stateStable)
	for _, current := range g.consumers {
		current.endWait(outcome{assignment: current.assignment})
	}
}
