package member

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
)

// DrainAfter returns a context that ends once ctx has ended, the stop has been announced, and the clients have moved.
// The caller must call cancel when it has stopped serving.
func (h *Host) DrainAfter(ctx context.Context) (serving context.Context, cancel context.CancelFunc) {
	serving, cancel = context.WithCancel(context.Background())
	go func() {
		if notify.Wait(serving, ctx.Done()) {
			h.AnnounceStop()
			h.WaitUntilDrained(serving)
			cancel()
		}
	}()
	return serving, cancel
}

// AnnounceStop fails /readyz, and tells the clients and the other members to use others. The member still serves.
func (h *Host) AnnounceStop() {
	if h.Config.DrainTimeout > 0 {
		h.Config.Logger.Info("draining; a second signal ends the process at once", "drain_timeout", h.Config.DrainTimeout)
		h.Membership.ReportImpairment(h.Config.Name, service.ImpairmentDraining, "it is about to stop")
	}
	h.Drain.Announce()
}

// WaitUntilDrained follows AnnounceStop. It returns once the member has no users, after Config.DrainTimeout, or when ctx ends.
func (h *Host) WaitUntilDrained(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, h.Config.DrainTimeout)
	defer cancel()
	for h.hasUsers() && notify.Sleep(ctx, drainCheckInterval) {
	}
}

// hasUsers includes a load balancer, which does not tell when it has taken the member out.
func (h *Host) hasUsers() bool {
	counters := h.clientCounters
	return counters.native.OpenCount.Load()+counters.http.OpenCount.Load()+counters.kafka.OpenCount.Load() > 0 ||
		h.log != nil && h.log.CountChildren() > 0 || h.Drain.WasProbedWithin(maxProbeInterval)
}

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
