package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
)

// startReturn makes appends leave current once a better server is back. An outage or a restart of gateways
// moves many clients to the voters or to the remaining gateways, and no error would ever move them back.
func (p *sessionPool) startReturn(current *session) {
	isConfigured := p.servers.recordAdoption(current.address, current.isDraining())
	if current.role == service.RoleVoter && !isConfigured {
		go p.returnToGateway(current, gatewayReturnDelays, p.servers.findAnyGateway)
	} else if len(p.servers.listLeftGateways(current.address)) > 0 {
		go p.returnToGateway(current, configuredReturnDelays, func() (server, bool) { return p.servers.findLeftGateway(current.address) })
	}
}

// returnToGateway tries one gateway after each delay, until appends have left current. They go on through it meanwhile.
func (p *sessionPool) returnToGateway(current *session, delays backoff.Policy, findGateway func() (server, bool)) {
	for delay := delays.Min; notify.Sleep(p.servers.ctx, backoff.AddJitter(delay, rand.Float64())) && current.isUsable(); {
		// Until this server has reached a leader, another would probably not either.
		if !current.isLeaderVerified.Load() {
			continue
		}
		gateway, isFound := findGateway()
		if isFound && !p.replaceWithGateway(current, gateway) {
			p.servers.recordFailure(gateway.address)
		}
		if isFound || !p.servers.awaitsReturnTime() {
			delay = delays.GetDelay(delay)
		}
	}
}

func (p *sessionPool) replaceWithGateway(current *session, gateway server) (hasMoved bool) {
	opened, err := p.servers.attemptConnection(p.servers.ctx, gateway.address, func(ctx context.Context, address string) (*session, error) {
		return p.openReplacement(ctx, address, service.RoleGateway)
	})
	if err != nil {
		return false
	}
	// The client may have left this gateway because it was slow.
	mayBeSlow := current.role == service.RoleGateway && gateway.returnTime.IsZero()
	if opened.role != service.RoleGateway || mayBeSlow && !p.isAsFast(opened, current) {
		opened.close()
		return false
	}
	p.moveAppends(current, opened)
	return true
}

// isAsFast reports whether opened answers a ping about as soon as current does, and does not report a slow path to the leader.
func (p *sessionPool) isAsFast(opened, current *session) bool {
	ctx, cancel := context.WithTimeout(p.servers.ctx, getSlowLimit(current.getLiveness().lastRoundTrip))
	defer cancel()
	_, err := opened.roundTrip(ctx, pingRequest)
	return err == nil
}

func (s *serverSet) findAnyGateway() (server, bool) {
	for _, known := range s.listCandidates(service.RoleGateway) {
		if known.role == service.RoleGateway && time.Since(known.stallTime) > failurePenalty {
			return known, true
		}
	}
	return server{}, false
}

// listLeftGateways returns the configured servers that have failed or stopped, may be gateways, and are preferred to currentAddress.
func (s *serverSet) listLeftGateways(currentAddress string) (left []server) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, known := range s.servers[:s.configuredCount] {
		if known.address == currentAddress && known.role == service.RoleGateway {
			break
		}
		if known.address != currentAddress && !known.failureTime.IsZero() && (known.role == service.RoleGateway || known.role == "") {
			left = append(left, known)
		}
	}
	return left
}

// findLeftGateway takes those gateways in turn. One that has announced its stop is due at its returnTime, and any other after failurePenalty.
func (s *serverSet) findLeftGateway(currentAddress string) (server, bool) {
	due := slices.DeleteFunc(s.listLeftGateways(currentAddress), func(known server) bool {
		if !known.returnTime.IsZero() {
			return time.Now().Before(known.returnTime)
		}
		return time.Since(known.failureTime) <= failurePenalty
	})
	if len(due) == 0 {
		return server{}, false
	}
	return slices.MinFunc(due, func(a, b server) int { return a.failureTime.Compare(b.failureTime) }), true
}

// awaitsReturnTime reports whether a configured server has announced its stop, and is not due yet.
func (s *serverSet) awaitsReturnTime() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.servers[:s.configuredCount], func(known server) bool { return time.Now().Before(known.returnTime) })
}

// recordAdoption records that appends use address.
func (s *serverSet) recordAdoption(address string, isDraining bool) (isConfigured bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.findLocked(address)
	if known != nil && !isDraining {
		known.returnTime = time.Time{}
	}
	return known != nil && known.isConfigured
}
