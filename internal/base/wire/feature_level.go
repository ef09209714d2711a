package wire

// FeatureLevel says which formats a cluster may use in its log and its replicated state. It never falls.
type FeatureLevel uint8

// The feature levels. Each includes the previous one.
const (
	// FeatureLevel1 permits only what release v0.1.0 can read.
	FeatureLevel1 FeatureLevel = 1
	// FeatureLevel2 permits the formats of release v0.2.0.
	FeatureLevel2 FeatureLevel = 2
	// FeatureLevel3 permits the formats of release v0.3.0.
	FeatureLevel3 FeatureLevel = 3
	// FeatureLevel4 permits the formats of release v0.4.0.
	FeatureLevel4 FeatureLevel = 4
	// FeatureLevel5 permits the formats of the release after v0.4.0. A cluster can rise to it from any level.
	FeatureLevel5 FeatureLevel = 5

	// MaxFeatureLevel is the highest level that this binary can read.
	MaxFeatureLevel = FeatureLevel(CurrentVersion)
)

// GetMinVersion returns the wire version that a member must support to be in a cluster of level l.
func (l FeatureLevel) GetMinVersion() Version { return Version(l) }

// IsSupported reports whether this binary can read data of level l.
func (l FeatureLevel) IsSupported() bool { return FeatureLevel1 <= l && l <= MaxFeatureLevel }
