package feed

import (
	"errors"
	"log/slog"
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// sourceExclusions knows the members that hold another history. It is safe for concurrent use.
type sourceExclusions struct {
	logger  *slog.Logger
	mutex   sync.Mutex
	foreign feedplan.ForeignSources
}

// recordResult takes the result of a proof, or any error of source.
func (e *sourceExclusions) recordResult(source service.Endpoint, err error) {
	if err != nil {
		logSourceError(e.logger, source, err)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err == nil {
		e.foreign.RemoveSource(source)
	} else if errors.Is(err, feedplan.ErrHistoryMismatch) || errors.Is(err, transport.ErrClusterMismatch) {
		e.foreign.ObserveMismatch(clock.Now(), source)
	}
}

func (e *sourceExclusions) isExcluded(source service.Endpoint) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.foreign.IsExcluded(clock.Now(), source)
}

func (e *sourceExclusions) removeExcluded(endpoints []service.Endpoint) []service.Endpoint {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.foreign.RemoveExcluded(clock.Now(), endpoints)
}

func (e *sourceExclusions) listWarnings(endpoints []service.Endpoint) (warnings []string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, source := range e.foreign.ListReported(clock.Now(), endpoints) {
		warnings = append(warnings, service.DescribeForeignMember(source))
	}
	return warnings
}

// ObserveRestart ends the exclusion of source, whose data directory may have been corrected.
func (l *Log) ObserveRestart(source service.Endpoint) { l.exclusions.recordResult(source, nil) }

// IsForeign reports whether source has recently been shown to hold another history.
func (l *Log) IsForeign(source service.Endpoint) bool { return l.exclusions.isExcluded(source) }

// ListSourceWarnings names the members that are avoided because they hold another history.
func (l *Log) ListSourceWarnings() []string {
	return l.exclusions.listWarnings(slices.Concat(l.config.ListEndpoints(service.RoleVoter), l.config.ListEndpoints(service.RoleFollower)))
}
