package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/service"
)

// returnToGateway runs while appends use voter, which the client has only discovered. An outage, an overload or a restart of
// the gateways sends all clients to the voters at once, and no error would ever move them back.
func (p *sessionPool) returnToGateway(voter *session) {
	for delay := gatewayReturnDelays.Min; ; {
		select {
		case <-time.After(backoff.AddJitter(delay, rand.Float64())):
		case <-p.servers.ctx.Done():
			return
		}
		if !voter.isUsable() {
			return
		}
		// Until the voter has reached a leader, a gateway would probably not either.
		if voter.isLeaderVerified.Load() {
			p.replaceWithGateway(voter)
			delay = gatewayReturnDelays.GetDelay(delay)
		}
	}
}

// replaceWithGateway tries one gateway. Appends go on through voter meanwhile, and those in progress finish there.
func (p *sessionPool) replaceWithGateway(voter *session) {
	candidates := p.servers.listCandidates(service.RoleGateway)
	index := slices.IndexFunc(candidates, func(known server) bool {
		return known.role == service.RoleGateway && time.Since(known.stallTime) > failurePenalty
	})
	if index < 0 {
		return
	}
	address := candidates[index].address
	gateway, err := p.servers.attemptConnection(p.servers.ctx, address, func(ctx context.Context, address string) (*session, error) {
		return p.servers.openDataSession(ctx, address, service.RoleGateway, 0)
	})
	if err != nil {
		p.servers.recordFailure(address)
		return
	}
	if gateway.isLeaderless || gateway.role != service.RoleGateway || p.verifySession(p.servers.ctx, gateway, service.RoleGateway) != nil {
		p.servers.recordFailure(address)
		gateway.close()
		return
	}
	p.watchSession(gateway, service.RoleGateway)
	if p.adoptAppendSession(gateway, voter); voter.retire() {
		p.servers.counters.moves.Add(1)
	}
}

func (s *serverSet) isConfigured(address string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.findLocked(address)
	return known != nil && known.isConfigured
}
