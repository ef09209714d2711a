package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	// A standby is dialed at a random time in this range after its append session, so that it is no part of a reconnect storm.
	minStandbyDelay, maxStandbyDelay = 500 * time.Millisecond, 2 * time.Second
	standbyRedialDelay               = failurePenalty
)

// maintainStandby keeps an idle connection to another gateway, on another host if one is known, while primary is open.
func (p *sessionPool) maintainStandby(primary *session) {
	ctx := primary.conn.Context()
	for delay := minStandbyDelay + rand.N(maxStandbyDelay-minStandbyDelay); notify.Sleep(ctx, delay) && primary.isUsable(); delay = standbyRedialDelay {
		standby := p.standby.Load()
		if standby == nil || !standby.isUsable() || standby.address == primary.address {
			if standby = p.dialStandby(ctx, primary); standby == nil {
				continue
			}
			if previous := p.standby.Swap(standby); previous != nil {
				previous.close()
			}
		}
		select {
		case <-standby.conn.Context().Done():
		case <-ctx.Done():
		}
	}
}

func (p *sessionPool) dialStandby(ctx context.Context, primary *session) *session {
	for _, candidate := range p.servers.listCandidatesAwayFrom(service.RoleGateway, primary.address) {
		if candidate.address != primary.address && (candidate.role == service.RoleGateway || candidate.role == "") {
			opened, _ := p.servers.attemptConnection(ctx, candidate.address, func(ctx context.Context, address string) (*session, error) {
				return p.servers.openDataSession(ctx, address, service.RoleGateway, 0)
			})
			return opened
		}
	}
	return nil
}

// takeStandby returns the standby if it answers a ping within its timeout, and otherwise nil. Its history is not verified.
func (p *sessionPool) takeStandby(preferredRole Role) *session {
	if preferredRole != service.RoleGateway {
		return nil
	}
	standby := p.standby.Swap(nil)
	if standby == nil {
		return nil
	}
	roundTrips, startTime := standby.getLiveness().roundTrips, time.Now()
	if !standby.answersWithin(pingRequest, roundTrips.GetTimeout()/2+roundTrips.GetMean()) {
		standby.close()
		p.servers.recordFailure(standby.address)
		return nil
	}
	standby.updateLiveness(func(l *liveness) { l.recordRoundTrip(time.Since(startTime)) })
	return standby
}

// returnStandby keeps unused, which a comparison did not adopt, as the standby if there is none.
func (p *sessionPool) returnStandby(unused *session, preferredRole Role) {
	if preferredRole != service.RoleGateway || unused.role != service.RoleGateway || !p.standby.CompareAndSwap(nil, unused) {
		unused.close()
	}
}
