package logclock

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

const (
	year = 365 * 24 * time.Hour
	// noReading is the clock error of a voter that has sent no reading.
	noReading time.Duration = math.MinInt64
)

// getWallTime returns the reading at instant 0 of a clock with clockError.
func getWallTime(clockError time.Duration) event.Timestamp {
	return event.Timestamp(50*year + clockError)
}

// newClock returns voter 0's Clock at instant 0. clockErrors is indexed by voter.
func newClock(clockErrors ...time.Duration) *Clock {
	c := New(0, len(clockErrors), 0)
	for voter, clockError := range clockErrors {
		if clockError != noReading {
			c.ObserveReading(0, voter, getWallTime(clockError))
		}
	}
	return c
}

func expectTimestampError(t rapid.TB, timestamp event.Timestamp, expected time.Duration) {
	t.Helper()
	if actual := subtract(timestamp, getWallTime(0)); actual != expected {
		t.Fatalf("the timestamp is %s after the correct time of instant 0, expected %s", actual, expected)
	}
}

func TestSelectTimestamp(t *testing.T) {
	type errors = []time.Duration
	for name, test := range map[string]struct {
		clockErrors             errors
		logError, expectedError time.Duration
	}{
		"own clock within the tolerance":     {errors{time.Second, 0, 0}, -time.Hour, time.Second},
		"leader ahead":                       {errors{year, 0, 0, 0, 0}, -time.Hour, 0},
		"leader behind":                      {errors{-time.Minute, 0, 0, 0, 0}, -time.Hour, 0},
		"two of five ahead":                  {errors{year, year, 0, 0, 0}, -time.Hour, 0},
		"two of five behind":                 {errors{-year, -year, 0, 0, 0}, -2 * year, 0},
		"two ahead and two without readings": {errors{year, year, 0, noReading, noReading}, -time.Hour, 0},
		"one behind and two without":         {errors{0, -year, 0, noReading, noReading}, -time.Hour, 0},
		"one of three ahead, one without":    {errors{year, 0, noReading}, -time.Hour, 0},
		"one of three behind, one without":   {errors{-year, 0, noReading}, -time.Hour, 0},
		"ambiguous readings":                 {errors{0, -time.Minute, noReading}, -time.Hour, -time.Minute},
		"single voter":                       {errors{year}, -time.Hour, year},
		"single voter behind the log":        {errors{-year}, -time.Hour, -time.Hour},
		"no other reading yet":               {errors{0, noReading, noReading}, -time.Hour, 0},
		"a majority corrects its clocks":     {errors{-year, -year, 0, 0, 0}, -year, 0},
		"log ahead of all clocks":            {errors{0, 0, 0}, year, year},
		"log ahead, leader further ahead":    {errors{2 * year, 0, 0}, year, year},
	} {
		t.Run(name, func(t *testing.T) {
			timestamp := newClock(test.clockErrors...).SelectTimestamp(0, getWallTime(test.clockErrors[0]), getWallTime(test.logError))
			expectTimestampError(t, timestamp, test.expectedError)
		})
	}
}

func TestMinorityNeverAdvancesTheLog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		voterCount := rapid.SampledFrom([]int{3, 5}).Draw(t, "voterCount")
		clockErrors := make([]time.Duration, voterCount)
		for range voterCount / 2 {
			clockErrors[rapid.IntRange(0, voterCount-1).Draw(t, "wrongVoter")] = time.Duration(rapid.Int64Range(int64(-50*year), int64(200*year)).Draw(t, "clockError"))
		}
		for range voterCount / 2 {
			if voter := rapid.IntRange(0, voterCount-1).Draw(t, "missingVoter"); voter > 0 {
				clockErrors[voter] = noReading
			}
		}
		logTime := getWallTime(time.Duration(rapid.Int64Range(int64(-year), int64(Tolerance)).Draw(t, "logError")))
		timestamp := newClock(clockErrors...).SelectTimestamp(0, getWallTime(clockErrors[0]), logTime)
		actualError, hasAllReadings := subtract(timestamp, getWallTime(0)), !slices.Contains(clockErrors, noReading)
		if timestamp < logTime || actualError > Tolerance || hasAllReadings && actualError < -Tolerance {
			t.Fatalf("clock errors %v give a timestamp error of %s", clockErrors, actualError)
		}
	})
}

func TestReadingsAdvanceWithTheMonotonicClock(t *testing.T) {
	c := newClock(0, 0, 0)
	for elapsed := ReadingInterval; elapsed < time.Hour; elapsed += ReadingInterval {
		expectTimestampError(t, c.SelectTimestamp(clock.Instant(elapsed), getWallTime(year), 0), elapsed)
	}
}

func TestVotersThatStopWithWrongClocksDoNotBecomeAMajority(t *testing.T) {
	// Correct readings of stopped voters must still outvote a clock that is behind.
	for stoppedError, laterError := range map[time.Duration]time.Duration{year: year, 0: -time.Minute} {
		c, elapsed := newClock(0, 0, 0, stoppedError, stoppedError), time.Duration(0)
		for ; elapsed < 2*maxReadingAge; elapsed += ReadingInterval {
			for voter := range 3 {
				c.ObserveReading(clock.Instant(elapsed), voter, getWallTime(elapsed))
			}
		}
		c.ObserveReading(clock.Instant(elapsed), 2, getWallTime(elapsed+laterError))
		expectTimestampError(t, c.SelectTimestamp(clock.Instant(elapsed), getWallTime(elapsed), 0), elapsed)
	}
}

func TestEarlierAgreementOutvotesLaterErrorsOfABareMajority(t *testing.T) {
	type errors = []time.Duration
	const slow = -50 * time.Second
	for _, laterErrors := range []errors{{0, 0, slow}, {slow, 0, 0}, {0, slow, slow}, {year, year, 0}, {0, slow}, {year, 0}} {
		voterCount := 2*len(laterErrors) - 1
		c := New(0, voterCount, 0)
		for elapsed := time.Duration(0); elapsed < 5*time.Minute; elapsed += ReadingInterval {
			clockErrors := laterErrors
			if elapsed == 0 {
				clockErrors = make(errors, len(laterErrors))
			}
			for voter := 1; voter < len(clockErrors); voter++ {
				c.ObserveReading(clock.Instant(elapsed), voter, getWallTime(elapsed+clockErrors[voter]))
			}
			expectTimestampError(t, c.SelectTimestamp(clock.Instant(elapsed), getWallTime(elapsed+clockErrors[0]), getWallTime(-time.Hour)), elapsed)
		}
	}
}

func TestInferredReadingsDoNotOutliveAPause(t *testing.T) {
	c := newClock(0, 0, 0, noReading, noReading)
	c.SelectTimestamp(0, getWallTime(0), getWallTime(0))
	for _, elapsed := range []time.Duration{time.Hour, time.Hour + maxStep} {
		c.ObserveReading(clock.Instant(elapsed), 1, getWallTime(elapsed))
		c.ObserveReading(clock.Instant(elapsed), 2, getWallTime(-year))
	}
	expectTimestampError(t, c.SelectTimestamp(clock.Instant(time.Hour+maxStep), getWallTime(time.Hour+maxStep), getWallTime(0)), time.Hour+maxStep)
}

// Each voter may be stopped, and each reading may have waited in a socket since the start of the last pause.
func TestPausesDoNotLowerTheTimestampsOfCorrectClocks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, elapsed := newClock(0, 0, 0, 0, 0), time.Duration(0)
		for range 20 {
			step := rapid.SampledFrom([]time.Duration{ReadingInterval, 1500 * time.Millisecond, 2500 * time.Millisecond, time.Hour}).Draw(t, "step")
			elapsed += step
			now, currentCount := clock.Instant(elapsed), 1
			for _, voter := range rapid.SliceOfDistinct(rapid.IntRange(1, 4), rapid.ID).Draw(t, "senders") {
				age := rapid.SampledFrom([]time.Duration{0, step}).Draw(t, "age")
				if c.ObserveReading(now, voter, getWallTime(elapsed-age)); age == 0 {
					currentCount++
				}
			}
			if timestamp := c.SelectTimestamp(now, getWallTime(elapsed), getWallTime(0)); timestamp != 0 || currentCount >= 3 {
				expectTimestampError(t, timestamp, elapsed)
			}
			if skew := c.MeasureSkew(now, getWallTime(elapsed), getWallTime(0)); !slices.Equal(skew.Voters, make([]time.Duration, 5)) {
				t.Fatalf("the skew is %+v, expected none", skew)
			}
		}
	})
}

func TestLatestTimeCoversTheOtherReadingOfAmbiguousClocks(t *testing.T) {
	const offset = 50 * time.Second
	for _, test := range []struct {
		clockErrors   []time.Duration
		expectedError time.Duration
	}{
		{[]time.Duration{0, -offset, 0, noReading, noReading}, 0},
		{[]time.Duration{0, offset, offset, noReading, noReading}, offset},
		{[]time.Duration{-offset, -offset, 0, noReading, noReading}, 0},
		{[]time.Duration{0, 0, year, noReading, noReading}, year}, // The readings of the previous row, if offset were a year.
		{[]time.Duration{0, 0, 0, year, noReading}, 0},
		{[]time.Duration{-offset, -offset, 0, 0, noReading}, 0},
		{[]time.Duration{-offset, 0, noReading}, 0},
		{[]time.Duration{year, year, 0, 0, 0}, 0},
	} {
		c := newClock(test.clockErrors...)
		timestamp := c.SelectTimestamp(0, getWallTime(test.clockErrors[0]), getWallTime(-time.Hour))
		expectTimestampError(t, c.EstimateLatestTime(timestamp), test.expectedError)
	}
}

func TestJumpOfBothOwnClocksDoesNotAdvanceTheLog(t *testing.T) {
	c := newClock(0, 0, 0)
	for elapsed := time.Duration(0); elapsed <= maxStep; elapsed += ReadingInterval {
		c.ObserveReading(clock.Instant(year+elapsed), 1, getWallTime(elapsed))
		if timestamp := c.SelectTimestamp(clock.Instant(year+elapsed), getWallTime(year+elapsed), 0); timestamp != 0 || elapsed == maxStep {
			expectTimestampError(t, timestamp, elapsed)
		}
	}
}

func TestMeasureSkew(t *testing.T) {
	c := newClock(year, 0, time.Second, -time.Hour, 0)
	if skew := c.MeasureSkew(0, getWallTime(year), getWallTime(0)); !slices.Equal(skew.Voters, []time.Duration{year, 0, 0, -time.Hour, 0}) || skew.Log != 0 {
		t.Fatalf("the skew is %+v, expected voters 0 and 3", skew)
	}
	skew := c.MeasureSkew(clock.Instant(maxStep), getWallTime(maxStep), getWallTime(year+maxStep))
	if !slices.Equal(skew.Voters, make([]time.Duration, 5)) || skew.Log != year {
		t.Fatalf("without recent readings the skew is %+v, expected only the log's", skew)
	}
}

func TestSkewIgnoresReadingsThatPredateAPause(t *testing.T) {
	for _, pause := range []time.Duration{3 * time.Second, time.Hour} {
		c := newClock(0, 0, 0)
		c.ObserveReading(clock.Instant(pause), 1, getWallTime(0)) // This reading was buffered during the pause.
		if skew := c.MeasureSkew(clock.Instant(pause), getWallTime(pause), getWallTime(0)); !slices.Equal(skew.Voters, make([]time.Duration, 3)) {
			t.Fatalf("after a pause of %s the skew is %+v, expected none", pause, skew)
		}
		elapsed := pause + maxStep
		c.ObserveReading(clock.Instant(elapsed), 1, getWallTime(elapsed))
		c.ObserveReading(clock.Instant(elapsed), 2, getWallTime(elapsed+year))
		if skew := c.MeasureSkew(clock.Instant(elapsed), getWallTime(elapsed), getWallTime(0)); !slices.Equal(skew.Voters, []time.Duration{0, 0, year}) {
			t.Fatalf("%s after a pause of %s the skew is %+v, expected only voter 2", maxStep, pause, skew)
		}
	}
}

func BenchmarkSelectTimestamp(b *testing.B) {
	c := newClock(0, 0, 0, 0, 0)
	b.ReportAllocs()
	for b.Loop() {
		c.SelectTimestamp(0, getWallTime(0), 0)
	}
}
