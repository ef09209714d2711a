package member

import (
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// addVersionStatus adds the feature level, and names the members whose release needs an operator.
func (h *Host) addVersionStatus(status service.Status) service.Status {
	status.FeatureLevel, status.MaxFeatureLevel = h.Identity.FeatureLevel(), wire.MaxFeatureLevel
	peers := h.Identity.GetPeerVersions()
	addWarning := func(names []string, condition string) {
		if len(names) > 0 {
			status.Warnings = append(status.Warnings, fmt.Sprintf("%d members, such as %q, %s", len(names), names[:min(len(names), maxListedPeers)], condition))
		}
	}
	addWarning(peers.TooNew, fmt.Sprintf("have a feature level above %d, for which this member's release is too old; upgrade this member", wire.MaxFeatureLevel))
	// `quorlog status` asks only voters, so the leader warns for the members that connect to it.
	// A member without a quorum warns too, because the refused members may be the cause.
	if status.State == service.StateLeader || !status.HasQuorum {
		addWarning(peers.TooOld, fmt.Sprintf("are refused, because their release is too old for wire version %d; upgrade them. "+
			"A running cluster of v0.1.0 or v0.2.0 must be upgraded to v0.3.0 first (docs/upgrades.md)", max(wire.OldestVersion, status.FeatureLevel.GetMinVersion())))
	}
	// A leader of an older release takes its peers for current, so the upgraded voters name them instead.
	hasOlderLeader := status.Role == service.RoleVoter && status.Leader != nil && slices.Contains(peers.Older, *status.Leader)
	if status.State == service.StateLeader || hasOlderLeader {
		addWarning(peers.Older, fmt.Sprintf("run an older release, so the feature level stays at %d; upgrade them", status.FeatureLevel))
	}
	return status
}
