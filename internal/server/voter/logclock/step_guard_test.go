package logclock

import (
	"testing"
	"time"
)

func TestStepGuardHoldsBackOnlyLargeForwardSteps(t *testing.T) {
	const day = 24 * time.Hour
	// Each reading is a day after the previous one, as on a machine that is suspended.
	for name, test := range map[string]struct {
		clockErrors, expectedErrors []time.Duration
		logError                    time.Duration
	}{
		"lasting step and its correction": {[]time.Duration{0, 7 * day, 7 * day, 0}, []time.Duration{0, 0, 0, 0}, 0},
		"smallest step":                   {[]time.Duration{0, maxTrustedStep + 1}, []time.Duration{0, 0}, 0},
		"small step":                      {[]time.Duration{0, maxTrustedStep}, []time.Duration{0, maxTrustedStep}, 0},
		"step back and its correction":    {[]time.Duration{0, -day, 0}, []time.Duration{0, -day, 0}, -year},
		"start behind the log":            {[]time.Duration{-year, 0, day}, []time.Duration{-year, 0, 0}, -time.Hour},
		"start ahead":                     {[]time.Duration{year, 0}, []time.Duration{year, 0}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var guard StepGuard
			for index, clockError := range test.clockErrors {
				uptime := time.Duration(index) * day
				expectTimestampError(t, guard.FilterReading(getWallTime(uptime+clockError), uptime, getWallTime(test.logError)), uptime+test.expectedErrors[index])
			}
		})
	}
}
