package chaos

// Footprint says how much of a machine a scenario needs at about 1,000 appends a second.
type Footprint string

// The footprints.
const (
	// FootprintSmall is about two cores, and up to 3 GB of memory or disk.
	FootprintSmall Footprint = "small"
	// FootprintLarge is about four cores and 10 GB of memory.
	FootprintLarge Footprint = "large"
	// FootprintExclusive is every core that the scenario may use: it raises its load until the cluster falls behind.
	FootprintExclusive Footprint = "exclusive"
)

// Footprints has every Footprint.
var Footprints = []Footprint{FootprintSmall, FootprintLarge, FootprintExclusive}

// GetFootprint tells a caller how many scenarios it can run at once.
func (s Scenario) GetFootprint() Footprint {
	switch {
	case s.overloadsCluster:
		return FootprintExclusive
	case s.indexedIDCount > 0 || s.minBytesPerSecond > 0:
		return FootprintLarge
	default:
		return FootprintSmall
	}
}
