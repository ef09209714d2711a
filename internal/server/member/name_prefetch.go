package member

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// namePrefetcher resolves the host name of every member before it is needed. A follower could
// otherwise not change to a new parent during a DNS outage, nor gossip probe a new target.
type namePrefetcher struct {
	resolver      *transport.Resolver
	listEndpoints func(service.Role) []service.Endpoint
	hasUnresolved notify.Signal
}

// startNamePrefetcher must precede gossip.
func (h *Host) startNamePrefetcher() (stop func()) {
	prefetcher := namePrefetcher{resolver: h.Dialer.GetResolver(), listEndpoints: h.ListEndpoints, hasUnresolved: notify.NewSignal()}
	h.Membership.Subscribe(prefetcher.observeMember)
	return StartComponent(prefetcher.run)
}

// observeMember takes each change that gossip reports. A restarted member may have a new IP address.
func (p namePrefetcher) observeMember(changed service.Member) {
	if changed.State != service.Alive {
		return
	}
	isResolved := p.resolver.IsResolved(changed.Address)
	if isResolved || changed.Role != service.RoleGateway {
		p.resolver.Refresh(changed.Address)
	}
	if !isResolved {
		p.hasUnresolved.Notify()
	}
}

func (p namePrefetcher) run(ctx context.Context) {
	for ctx.Err() == nil {
		if p.startLookups(ctx) {
			notify.WaitWithTimeout(ctx, p.hasUnresolved, prefetchRetryInterval)
		} else {
			notify.Wait(ctx, p.hasUnresolved)
		}
	}
}

// startLookups reports whether any address was unresolved.
func (p namePrefetcher) startLookups(ctx context.Context) (hasStarted bool) {
	for _, role := range service.Roles {
		for _, endpoint := range p.listEndpoints(role) {
			if p.resolver.IsResolved(endpoint.Address) {
				continue
			}
			hasStarted = true
			p.resolver.Refresh(endpoint.Address)
			if role == service.RoleGateway && !notify.Sleep(ctx, gatewayLookupInterval) {
				return true
			}
		}
	}
	return hasStarted
}
