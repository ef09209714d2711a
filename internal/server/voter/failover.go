package voter

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/detect/failover"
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

// observeMember skips other roles, whose changes arrive by the hundred, without taking the mutex.
func (c *consensus) observeMember(changed service.Member) {
	if changed.Role == service.RoleVoter {
		c.applyInput(func(now clock.Instant) { c.node.ObserveMember(now, changed) })
	}
}
