package voter

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/detect/slowleader"
	"github.com/quorlog/quorlog/internal/state/setting"
)

// listVoterZones is indexed by slot. A voter's own --zone overrides the one that `quorlog voters assign` has recorded.
func (c *consensus) listVoterZones() (zones []string) {
	host := c.mesh.host
	for slot, assignment := range c.listAssignments() {
		zone := host.Membership.GetZone(assignment.Name)
		if raft.VoterID(slot) == c.self {
			zone = host.Config.Zone
		}
		zones = append(zones, cmp.Or(zone, assignment.Zone))
	}
	return zones
}

func (c *consensus) listLeaderZones() []string {
	return setting.SplitZones(setting.GetLocalValue(c.state, setting.LeaderZones))
}

// followLeaderZones gives the setting to the policy until ctx ends.
func (c *consensus) followLeaderZones(ctx context.Context) {
	for notify.Sleep(ctx, slowCheckInterval) {
		var preferences slowleader.Preferences
		leaderZones := c.listLeaderZones()
		for slot, zone := range c.listVoterZones() {
			if index := slices.Index(leaderZones, zone); index >= 0 {
				preferences[slot] = len(leaderZones) - index
			}
		}
		c.mutex.Lock()
		c.node.Policy.SetPreferences(preferences)
		c.mutex.Unlock()
	}
}

// findPreferredSuccessor returns "" unless a voter of the leader zones could take over.
func (c *consensus) findPreferredSuccessor() string {
	c.mutex.Lock()
	successor := c.node.Policy.FindPreferredVoter(c.replica.CanSucceed)
	c.mutex.Unlock()
	if successor == raft.NoVoter {
		return ""
	}
	return c.getName(successor)
}

// listZoneWarnings takes the zone of each voter, and the value of the setting.
func listZoneWarnings(voterZones, leaderZones []string) (warnings []string) {
	voterCounts := map[string]int{}
	for _, zone := range voterZones {
		voterCounts[zone]++
	}
	for zone, count := range voterCounts {
		if zone != "" && count > 1 && 2*count > len(voterZones) {
			warnings = append(warnings, fmt.Sprintf("the zone %s has %d of the %d voters, so its loss stops appends; spread the voters over three zones",
				zone, count, len(voterZones)))
		}
	}
	for _, zone := range leaderZones {
		if voterCounts[zone] == 0 {
			warnings = append(warnings, fmt.Sprintf("%s names the zone %s, in which no voter is known; correct it with `quorlog config set`, or set --zone on the voters",
				setting.LeaderZones, zone))
		}
	}
	return warnings
}
