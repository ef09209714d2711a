package voter

import (
	"fmt"
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/failover"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/slowleader"
)

func (c *consensus) tickMonitorLocked(now clock.Instant) failover.Action {
	action := c.node.TickMonitor(now)
	if action == failover.ActionSuspect {
		evidence := c.node.Monitor.GetEvidence(now)
		c.logger.Warn("suspecting the leader", "leader", evidence.Leader, "term", evidence.Term, "reason", evidence.Reason,
			"kernel", evidence.Kernel, "phi", evidence.Phi, "silence_ms", evidence.SilenceMilliseconds)
	}
	return action
}

func (c *consensus) getEvidenceLocked() failover.Evidence {
	return c.node.Monitor.GetEvidence(clock.Now())
}

// getLeaderSilence returns the time since the leader's last heartbeat, or 0 without a leader.
func (c *consensus) getLeaderSilence() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Duration(c.getEvidenceLocked().SilenceMilliseconds) * time.Millisecond
}

// addSlowVotersLocked warns only of a leader that stays slow, because a slow replica delays no append.
func (c *consensus) addSlowVotersLocked(status *service.Status) {
	holdDown := c.node.Policy.GetHoldDown()
	status.SlowVoters, status.TransferHoldDownSeconds = c.node.ListSlowVoters(), int64(math.Ceil(holdDown.Seconds()))
	if evidence, obstacle := c.node.Policy.FindObstacle(); obstacle != slowleader.ObstacleNone {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the leader %s is slow (%s), and stays because %s",
			c.names[c.self], evidence.Describe(c.names).Describe(), slowLeaderObstacles[obstacle]))
	}
}

var slowLeaderObstacles = map[slowleader.Obstacle]string{
	slowleader.ObstacleHoldDown:    "the leader has changed within five minutes; check its host and network, or run `quorlog transfer-leader`",
	slowleader.ObstacleCPUBound:    "its own work causes the delay; reduce the load, or give the voters more cores",
	slowleader.ObstacleNoSuccessor: "no other voter was measurably better under its load; reduce the load, or check the voters' network",
}

// observeMember skips other roles, whose changes arrive by the hundred, without taking the mutex.
func (c *consensus) observeMember(changed service.Member) {
	if changed.Role == service.RoleVoter {
		c.applyInput(func(now clock.Instant) { c.node.ObserveMember(now, changed) })
	}
}
