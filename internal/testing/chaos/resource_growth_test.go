package chaos

import (
	"math"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
)

func TestGrowthFigures(t *testing.T) {
	var samples []ResourceSample
	for name, goroutineCounts := range map[string][]Figure{
		"warms-up":       {10, 20, 50, 50, 50, 50, 50, 50},
		"leads-at-times": {50, 90, 50, 90, 90, 90, 50, 90},
		"leaks":          {50, 51, 52, 53, 54, 55, 56, 97},
		"drops-once":     {50, 50, 10, 50, 50, 50, 50, 50},
		"three-samples":  {50, 50, 50},
	} {
		for _, count := range goroutineCounts {
			samples = append(samples, ResourceSample{Member: name, Role: service.RoleVoter, Values: map[string]Figure{"goroutines": count}})
		}
	}
	measureGrowth := func(names ...string) Figure {
		figures := map[string]Figure{}
		addGrowthFigures(figures, samples, names)
		return figures["voter_growth_goroutines"]
	}
	if growth := measureGrowth("warms-up", "leads-at-times", "drops-once"); growth != 0 {
		t.Errorf("growth without a leak = %v, expected 0", growth)
	}
	if growth := measureGrowth("warms-up", "leaks", "leads-at-times"); growth != 4 {
		t.Errorf("growth with a leak = %v, expected 4", growth)
	}
	if growth := measureGrowth("three-samples"); !math.IsNaN(float64(growth)) {
		t.Errorf("growth of three samples = %v, expected NaN", growth)
	}
}
