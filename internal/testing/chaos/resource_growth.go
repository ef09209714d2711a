package chaos

import (
	"math"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
)

// resource is something that a member could leak.
type resource struct {
	name string
	// linePrefix precedes the value in the text of the metrics or of the heap profile.
	linePrefix string
	// divisor converts the value to the unit in name.
	divisor Figure
	// maxGrowth is the target for each role.
	maxGrowth map[service.Role]Figure
}

var resources = []resource{
	{"heap_mb", "# HeapAlloc =", megabyte, map[service.Role]Figure{service.RoleVoter: 16, service.RoleFollower: 4, service.RoleGateway: 2}},
	{"resident_mb", "process_resident_memory_bytes", megabyte, map[service.Role]Figure{service.RoleVoter: 128, service.RoleFollower: 32, service.RoleGateway: 16}},
	{"goroutines", "go_goroutines", 1, map[service.Role]Figure{service.RoleVoter: 8, service.RoleFollower: 4, service.RoleGateway: 4}},
	{"descriptors", "process_open_fds", 1, map[service.Role]Figure{service.RoleVoter: 8, service.RoleFollower: 4, service.RoleGateway: 4}},
}

func (r resource) formatFigureName(role service.Role) string {
	return string(role) + "_growth_" + r.name
}

func listGrowthTargets() (targets []Target) {
	for _, measured := range resources {
		for _, role := range service.Roles {
			targets = append(targets, targetAtMost(measured.formatFigureName(role), measured.maxGrowth[role]))
		}
	}
	return targets
}

// addGrowthFigures adds, for each role and resource, the highest growth among the named members.
func addGrowthFigures(figures map[string]Figure, samples []ResourceSample, names []string) {
	for _, name := range names {
		memberSamples := slices.DeleteFunc(slices.Clone(samples), func(sample ResourceSample) bool { return sample.Member != name })
		for _, measured := range resources {
			figureName, growth := measured.formatFigureName(memberSamples[0].Role), measured.measureGrowth(memberSamples)
			if highest, exists := figures[figureName]; !exists || growth > highest {
				figures[figureName] = growth
			}
		}
	}
}

// measureGrowth returns by how much both the minimum and the median rose from the second quarter
// of samples to the last, or NaN for fewer than four. A leak raises both. An emptied tail moves
// only the minimum, and leadership or idle connections only the median.
func (r resource) measureGrowth(samples []ResourceSample) Figure {
	quarterCount := len(samples) / 4
	if quarterCount == 0 {
		return Figure(math.NaN())
	}
	second, last := r.listSortedValues(samples[quarterCount:2*quarterCount]), r.listSortedValues(samples[len(samples)-quarterCount:])
	return min(last[0]-second[0], last[quarterCount/2]-second[quarterCount/2])
}

func (r resource) listSortedValues(samples []ResourceSample) (values []Figure) {
	for _, sample := range samples {
		values = append(values, sample.Values[r.name])
	}
	slices.Sort(values)
	return values
}
