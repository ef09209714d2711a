package wire

import "fmt"

// Version identifies the set of frames and fields that a connection may carry, on every channel.
type Version uint8

// The wire versions. Versions 1 and 2 were those of v0.1.0 and v0.2.0.
const (
	// Version3 is the protocol of release v0.3.0.
	Version3 Version = 3
	// Version4 is the protocol of release v0.4.0.
	Version4 Version = 4
	// Version5 is the protocol of the release after v0.4.0.
	Version5 Version = 5

	// OldestVersion and CurrentVersion bound the versions that this binary implements.
	OldestVersion  = Version3
	CurrentVersion = Version5
)

// VersionRange is an inclusive range of wire versions.
type VersionRange struct {
	Min, Max Version
}

// SupportedVersions is the range that this binary implements.
var SupportedVersions = VersionRange{Min: OldestVersion, Max: CurrentVersion}

func (r VersionRange) String() string {
	if r.Min == r.Max {
		return fmt.Sprintf("wire version %d", r.Min)
	}
	return fmt.Sprintf("wire versions %d to %d", r.Min, r.Max)
}

// NegotiateVersion returns the highest version that is in both ranges, or false if they are disjoint.
func (r VersionRange) NegotiateVersion(peer VersionRange) (Version, bool) {
	version := min(r.Max, peer.Max)
	return version, version >= max(r.Min, peer.Min)
}
