package member

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/service"
)

// requireClusterID returns an error for a follower or gateway without Config.ClusterID, which lists the IDs at Config.JoinAddresses.
// No member chooses its cluster, because an address may lead to another cluster's member or to a copy's.
func (h *Host) requireClusterID() error {
	if h.Config.Role == service.RoleVoter || !h.Config.ClusterID.IsZero() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), clusterIDSurveyTimeout)
	defer cancel()
	addressesByID := map[string][]string{}
	h.surveyAddresses(ctx, h.listSeedAddresses(), func(report seedReport) {
		if id := report.clusterID; !id.IsZero() {
			addressesByID[id.String()] = append(addressesByID[id.String()], report.address)
		}
	})
	message := fmt.Sprintf("a %s needs --cluster-id, or the file cluster-id in --credentials, with the ID that `quorlog cluster create` printed", h.Config.Role)
	for _, id := range slices.Sorted(maps.Keys(addressesByID)) {
		message += fmt.Sprintf("; to join the cluster at %s, add --cluster-id %s", strings.Join(slices.Sorted(slices.Values(addressesByID[id])), ", "), id)
	}
	if len(addressesByID) == 0 {
		message += "; no address in --join answers with a cluster ID, so start the voters and run that command"
	}
	return errors.New(message)
}

// recordForeignSeeds makes the status name reports, which are from other clusters, and logs each change of that warning.
func (h *Host) recordForeignSeeds(reports []seedReport) {
	var foreign []string
	for _, report := range reports {
		foreign = append(foreign, fmt.Sprintf("%s is in cluster %s", report.address, report.clusterID))
	}
	if len(foreign) == 0 {
		h.foreignSeedWarning.Store(nil)
		return
	}
	slices.Sort(foreign)
	warning := fmt.Sprintf("this member joins only cluster %s, and in --join %s; correct --join, or after a restore or fork restart this member with the new --cluster-id",
		h.Config.ClusterID, strings.Join(foreign, ", and "))
	if previous := h.foreignSeedWarning.Swap(&warning); previous == nil || *previous != warning {
		h.Config.Logger.Warn(warning)
	}
}
