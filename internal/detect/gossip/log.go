package gossip

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/detect/swim"
)

// throttledWarning logs at most once per warningInterval, so that a peer cannot flood the log.
type throttledWarning struct {
	nextInstant atomic.Int64
}

func (w *throttledWarning) logIfDue(logger *slog.Logger, message string, attributes ...any) {
	now, next := clock.Now(), w.nextInstant.Load()
	if int64(now) >= next && w.nextInstant.CompareAndSwap(next, int64(now.Add(warningInterval))) {
		logger.Warn(message, attributes...)
	}
}

// logChange uses the info level for a death, which changes this member's routes. A suspicion has
// that level only on its accusers, so that a slow member does not fill every member's log.
func (s *Service) logChange(ctx context.Context, changed service.Member) {
	level := slog.LevelDebug
	if changed.State == service.Dead || slices.ContainsFunc(changed.Accusations, func(a service.SuspicionReport) bool { return a.Accuser == s.config.Name }) {
		level = slog.LevelInfo
	}
	if s.config.Logger.Enabled(ctx, level) {
		s.config.Logger.Log(ctx, level, "member state changed",
			"peer", changed.Name, "state", changed.State, "address", changed.Address, "accusations", changed.Accusations)
	}
}

// logReport warns only of blocked UDP, which never ends without an operator.
func (s *Service) logReport(changed swim.ReportChange) {
	switch logger := s.config.Logger.With("peer", changed.Name, "cause", changed.Cause); {
	case changed.Cause == service.ImpairmentDraining: // The member logs that itself.
	case changed.Evidence == "":
		logger.Info("member is no longer impaired")
	case changed.Cause == service.ImpairmentUDPBlocked:
		logger.Warn("a member's UDP is blocked; "+udpRemedy, "evidence", changed.Evidence)
	default:
		logger.Info("member is impaired", "evidence", changed.Evidence)
	}
}
