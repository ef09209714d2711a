package feedplan

import (
	"maps"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
)

// ForeignSources records the members whose logs were shown to be outside this member's checksum
// chain. The zero value is ready to use.
type ForeignSources struct {
	mismatchTimes map[service.Endpoint]clock.Instant
}

// ObserveMismatch records that source holds another history.
func (f *ForeignSources) ObserveMismatch(now clock.Instant, source service.Endpoint) {
	if f.mismatchTimes == nil {
		f.mismatchTimes = make(map[service.Endpoint]clock.Instant)
	}
	maps.DeleteFunc(f.mismatchTimes, func(_ service.Endpoint, mismatchTime clock.Instant) bool {
		return now.Sub(mismatchTime) >= reportDuration
	})
	f.mismatchTimes[source] = now
}

// RemoveSource records that source has proven its history, or is a new process.
func (f *ForeignSources) RemoveSource(source service.Endpoint) { delete(f.mismatchTimes, source) }

// IsExcluded reports whether source must not be asked now.
func (f *ForeignSources) IsExcluded(now clock.Instant, source service.Endpoint) bool {
	return f.hasMismatchWithin(now, source, exclusionDuration)
}

func (f *ForeignSources) hasMismatchWithin(now clock.Instant, source service.Endpoint, duration time.Duration) bool {
	mismatchTime, exists := f.mismatchTimes[source]
	return exists && now.Sub(mismatchTime) < duration
}

// RemoveExcluded returns endpoints without the excluded ones. It does not modify endpoints.
func (f *ForeignSources) RemoveExcluded(now clock.Instant, endpoints []service.Endpoint) []service.Endpoint {
	if len(f.mismatchTimes) == 0 {
		return endpoints
	}
	return slices.DeleteFunc(slices.Clone(endpoints), func(source service.Endpoint) bool { return f.IsExcluded(now, source) })
}

// ListReported returns those of endpoints that an operator should be told of.
func (f *ForeignSources) ListReported(now clock.Instant, endpoints []service.Endpoint) []service.Endpoint {
	return slices.DeleteFunc(slices.Clone(endpoints), func(source service.Endpoint) bool { return !f.hasMismatchWithin(now, source, reportDuration) })
}
