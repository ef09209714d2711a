package member

import (
	"context"
	"encoding/json"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// ReportUsage implements service.UsageReporter.
func (a roleAdapter) ReportUsage(ctx context.Context) (usage service.Usage, err error) {
	if a.host.Identity.FeatureLevel() < wire.FeatureLevel4 {
		// A member that has heard no leader since its start does not know the cluster's level.
		if a.getStatus().Leader == nil {
			return usage, problem.Errorf(problem.NoQuorum, "the busiest tokens and topics come from the leader, and this member knows none; run `quorlog status`")
		}
		return usage, problem.Errorf(problem.InvalidRequest, "the busiest tokens and topics need feature level 4; upgrade the members that `quorlog status` names")
	}
	reply, err := a.host.Uplink.CallState(ctx, []byte{logstate.OperationReportUsage})
	if err != nil {
		return usage, err
	}
	return usage, json.Unmarshal(reply, &usage)
}
