package member

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
)

// failBlockedRequests keeps a drain from waiting for a quorum, which may itself wait for this member's
// restart. serving has ended. It returns at the latest when draining ends.
func (h *Host) failBlockedRequests(serving, draining context.Context) {
	isRestarting := errors.Is(context.Cause(serving), service.ErrRestarting)
	for notify.Sleep(draining, service.GetDrainLimits(serving).GracePeriod) {
		if leadership := h.Uplink.GetLeadership(); isRestarting || !leadership.HasQuorum || leadership.IsCommitStalled {
			h.Uplink.Close()
			if h.Identity.Authenticator != nil {
				h.Identity.Authenticator.EndStartup()
			}
			return
		}
	}
}
