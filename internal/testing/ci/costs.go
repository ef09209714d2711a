package ci

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// defaultCost starts a job without a record early, and gives it a generous share of a set.
var defaultCost = Cost{WallTime: time.Minute, CPUTime: 45 * time.Second}

// Costs holds the cost of each job by its name. In a file, each line has a name, wall seconds and CPU seconds.
type Costs map[string]Cost

// ReadCosts reads what Costs.WriteFile wrote.
func ReadCosts(path string) (Costs, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	costs := Costs{}
	for line := range strings.Lines(string(content)) {
		var name string
		var wallSeconds, cpuSeconds int
		if _, err := fmt.Sscanf(line, "%s %d %d", &name, &wallSeconds, &cpuSeconds); err != nil {
			return nil, fmt.Errorf("%s: line %q is not a name, wall seconds and CPU seconds: %w", path, line, err)
		}
		costs[name] = Cost{WallTime: time.Duration(wallSeconds) * time.Second, CPUTime: time.Duration(cpuSeconds) * time.Second}
	}
	return costs, nil
}

// WriteFile writes the costs in the order of their names.
func (c Costs) WriteFile(path string) error {
	var content []byte
	for _, name := range slices.Sorted(maps.Keys(c)) {
		content = fmt.Appendf(content, "%s %.0f %.0f\n", name, c[name].WallTime.Seconds(), c[name].CPUTime.Seconds())
	}
	return os.WriteFile(path, content, 0o644)
}

// GetCost returns a default for a job that has no record.
func (c Costs) GetCost(name string) Cost {
	if cost, isRecorded := c[name]; isRecorded {
		return cost
	}
	return defaultCost
}
