package archive

import (
	"errors"
	"time"
)

// ScrubAge is the age of the oldest objects that the scrubber reads. A store that tiers by access
// never moves an object that the scrubber reads every few weeks.
type ScrubAge time.Duration

// The values that are not durations.
const (
	ScrubAll ScrubAge = 0
	ScrubOff ScrubAge = -1
)

func (a ScrubAge) String() string {
	switch a {
	case ScrubAll:
		return "all"
	case ScrubOff:
		return "off"
	}
	return time.Duration(a).String()
}

// Type implements pflag.Value.
func (ScrubAge) Type() string { return "all|off|AGE" }

// Set reads what String returned.
func (a *ScrubAge) Set(text string) error {
	switch age, err := time.ParseDuration(text); {
	case text == ScrubAll.String():
		*a = ScrubAll
	case text == ScrubOff.String():
		*a = ScrubOff
	case err == nil && age > 0:
		*a = ScrubAge(age)
	default:
		return errors.New("use all, off, or a positive duration such as 168h")
	}
	return nil
}
