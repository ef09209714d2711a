// Package setting keeps the cluster's settings in the replicated state.
package setting

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// LeaderZones names the setting whose value SplitZones reads.
const LeaderZones = "leader-zones"

const maxLeaderZones = 5

// definition describes one setting.
type definition struct {
	name, defaultValue, description string
	// normalize returns the canonical form of a value, or an error that names the valid ones.
	normalize func(value string) (string, error)
}

// definitions is sorted by name. The APIs, `quorlog config` and the dashboard list its entries.
var definitions = []definition{
	{LeaderZones, "", "The zones for the leader, in order of preference and separated by commas. Empty for any zone.", normalizeZones},
	{Retention, retentionOff, "The age from which events are removed for good, such as 2557d, or off.", normalizeRetention},
	{TrimGracePeriod, "7d", "How long the archive keeps the events that a trim has removed, and replaced checkpoints.", normalizePeriod},
	{logstate.VersionTableSetting, strconv.Itoa(logstate.DefaultVersionTableKiB), "The size in KiB from which the recently changed keys of versioned topics move from memory to a file.", normalizeVersionTableSize},
}

// SplitZones returns the zones in a canonical value of LeaderZones.
func SplitZones(value string) []string {
	return strings.FieldsFunc(value, func(character rune) bool { return character == ',' })
}

func normalizeZones(value string) (string, error) {
	if value == "" {
		return "", nil
	}
	var zones []string
	for zone := range strings.SplitSeq(value, ",") {
		zone = strings.TrimSpace(zone)
		switch err := auth.ValidateName("a zone", zone); {
		case err != nil:
			return "", err
		case slices.Contains(zones, zone):
			return "", fmt.Errorf("the zone %q is listed twice; list each once", zone)
		case len(zones) == maxLeaderZones:
			return "", fmt.Errorf("more than %d zones are listed; list only zones of voters", maxLeaderZones)
		}
		zones = append(zones, zone)
	}
	return strings.Join(zones, ","), nil
}

func normalizeVersionTableSize(value string) (string, error) {
	kibibytes, err := strconv.Atoi(value)
	if err != nil || kibibytes < 1 || kibibytes > logstate.MaxVersionTableKiB {
		return "", fmt.Errorf("%.100q is not an integer from 1 to %d", value, logstate.MaxVersionTableKiB)
	}
	return strconv.Itoa(kibibytes), nil
}
