package voter

import (
	"encoding/json"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// serveQuotaCall needs no quorum round: no promise depends on a quota, and a deposed leader stores nothing that it has permitted.
func (c *consensus) serveQuotaCall(request []byte) ([]byte, error) {
	if name := c.identity.Name; c.getLeadership().Leader != name {
		return nil, problem.Errorf(problem.NotLeader, "%s does not lead", name)
	}
	if request[0] == logstate.OperationGrantPermits {
		return c.quotas.GrantPermits(request[1:])
	}
	return json.Marshal(c.usage.ReportUsage(clock.Now()))
}
