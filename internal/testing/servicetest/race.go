package servicetest

import (
	"runtime/debug"
	"slices"
)

// IsRaceBuild reports whether the race detector is on, which makes a computation about ten times slower.
func IsRaceBuild() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
