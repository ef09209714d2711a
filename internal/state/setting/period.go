package setting

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// The settings whose values ParsePeriod reads.
const (
	Retention       = "retention"
	TrimGracePeriod = "trim-grace-period"
)

const (
	retentionOff = "off"
	day          = 24 * time.Hour
	maxDayCount  = 36_500
)

// ParsePeriod returns 0 for "off", and for an invalid value.
func ParsePeriod(value string) time.Duration {
	period, _ := time.ParseDuration(value)
	if digits, isInDays := strings.CutSuffix(value, "d"); isInDays {
		dayCount, _ := strconv.ParseUint(digits, 10, 64)
		period = time.Duration(min(dayCount, maxDayCount+1)) * day
	}
	if period < time.Second || period > maxDayCount*day {
		return 0
	}
	return period
}

func normalizePeriod(value string) (string, error) {
	if ParsePeriod(value) == 0 {
		return "", fmt.Errorf("it is %.40q; use 1s to %dd, with a unit: d for days, h for hours, m for minutes or s for seconds", value, maxDayCount)
	}
	return value, nil
}

func normalizeRetention(value string) (string, error) {
	if _, err := normalizePeriod(value); err != nil && value != retentionOff {
		return "", fmt.Errorf("%w; or %s", err, retentionOff)
	}
	return value, nil
}
