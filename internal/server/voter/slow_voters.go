package voter

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/detect/slowleader"
)

var slowLeaderWaitReasons = map[slowleader.WaitReason]string{
	slowleader.WaitReasonHoldDown:    "the leader has changed within five minutes; check its host and network, or run `quorlog transfer-leader`",
	slowleader.WaitReasonCPUBound:    "its own work causes the delay; reduce the load, or give the voters more cores",
	slowleader.WaitReasonNoSuccessor: "no other voter was measurably better under its load; reduce the load, or check the voters' network",
}

// addSlowVotersLocked warns only of a leader that stays slow, because a slow replica delays no append.
func (c *consensus) addSlowVotersLocked(status *service.Status) {
	c.addBlockedPathsLocked(status)
	status.SlowVoters, status.TransferHoldDownSeconds = c.node.ListSlowVoters(), int64(math.Ceil(c.node.Policy.GetHoldDown().Seconds()))
	if evidence, waitReason := c.node.Policy.FindWaitReason(); waitReason != slowleader.WaitReasonNone {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the leader is slow (%s), and stays because %s",
			evidence.Describe(c.listAssignments().ListNames()).Describe(), slowLeaderWaitReasons[waitReason]))
	}
}

// reportSlowVoters gossips the leader's verdicts until ctx ends. A report keeps its first evidence,
// so that changing figures cause no gossip.
func (c *consensus) reportSlowVoters(ctx context.Context) {
	members, checkCounts := c.mesh.host.Membership, make([]int, c.voterCount)
	for notify.Sleep(ctx, slowCheckInterval) {
		var slowVoters []service.SlowVoter
		c.mutex.Lock()
		if c.node.Summary.IsServing {
			slowVoters = c.node.ListSlowVoters()
		}
		c.mutex.Unlock()
		for id, name := range c.listAssignments().ListNames() {
			index := slices.IndexFunc(slowVoters, func(slow service.SlowVoter) bool { return slow.Name == name })
			if index < 0 {
				if checkCounts[id] >= minSlowCheckCount {
					members.ReportImpairment(name, service.ImpairmentSlow, "")
				}
				checkCounts[id] = 0
			} else if checkCounts[id]++; checkCounts[id] == minSlowCheckCount {
				members.ReportImpairment(name, service.ImpairmentSlow, slowVoters[index].Describe())
			}
		}
	}
}
