package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

var (
	pingRequest = clientproto.Request{Kind: clientproto.KindPing}
	// leaderProbe is a request that passes through the leader and changes nothing. A token with a request ID prefix may still look up Kafka's.
	leaderProbe = clientproto.Request{Kind: clientproto.KindFind, RequestID: event.KafkaIDPrefix + "probe"}
)

// watchSession makes opened move its calls to another server if its own turns out to be the slower, or is about to stop.
func (p *sessionPool) watchSession(opened *session, preferredRole Role) {
	opened.setComparison(func() { p.compareServers(opened, preferredRole) })
	opened.setDrainHandler(func(drainTimeout time.Duration) { p.leaveDrainingServer(opened, preferredRole, drainTimeout) })
}

// compareServers dials only now. A standing second connection would double the handshakes of every
// reconnect storm, and could be to a dead server too; see journal/decisions/client-hedging.md.
func (p *sessionPool) compareServers(suspect *session, preferredRole Role) {
	if p.hasOtherAppendSession(suspect, preferredRole) {
		if isSilent(suspect) {
			p.replaceSession(suspect, nil, preferredRole)
		}
		return
	}
	ctx, cancel := context.WithTimeout(p.servers.ctx, service.DefaultTimeout)
	defer cancel()
	other, err := p.servers.connectToAlternative(ctx, suspect, preferredRole)
	if err != nil {
		return
	}
	if !isSlower(ctx, suspect, other) {
		other.close()
		return
	}
	other.setComparison(func() {
		if isSilent(other) {
			other.close()
		}
	})
	if p.verifySession(ctx, other, preferredRole) != nil {
		p.servers.recordFailure(other.address)
		other.close()
		return
	}
	limits := suspect.getLiveness().limits
	other.updateLiveness(func(l *liveness) { l.limits = limits })
	p.watchSession(other, preferredRole)
	p.replaceSession(suspect, other, preferredRole)
}

func (p *sessionPool) hasOtherAppendSession(suspect *session, preferredRole Role) bool {
	current := p.loadAppendSession()
	return preferredRole == service.RoleGateway && current != nil && current != suspect
}

// replaceSession makes the callers of suspect repeat their requests on other, or if that is nil on the pool's session.
func (p *sessionPool) replaceSession(suspect, other *session, preferredRole Role) {
	p.servers.recordSilence(suspect.address)
	// A caller that found suspect retired and no replacement would dial a third server.
	if preferredRole != service.RoleGateway {
		p.releaseReadSession(other, nil)
		defer suspect.closeWithCause(errSessionReplaced)
	} else {
		if other != nil {
			p.adoptAppendSession(other, suspect)
		}
		defer suspect.abandonCalls()
	}
	if suspect.retire() {
		p.servers.counters.moves.Add(1)
	}
}

func isSilent(suspect *session) bool {
	state := suspect.getLiveness()
	return state.getPingSilence(clock.Now()) >= state.getPingTimeout()
}

// canBeSlower reports whether suspect is in use, and some other server could satisfy isSlower.
func canBeSlower(suspect *session) bool {
	state := suspect.getLiveness()
	return suspect.isUsable() && (isSilent(suspect) || state.lastRoundTrip > minRoundTripGain || state.isReportedSlow)
}

// isSlower reports whether suspect is still silent after other has answered, or answers measurably later.
func isSlower(ctx context.Context, suspect, other *session) bool {
	// During an overload every ping is late, and one may have timed out that is no later than the reply of other.
	state, limit := suspect.getLiveness(), getSlowLimit(other.getLiveness().lastRoundTrip)
	if state.getPingSilence(clock.Now()) >= max(state.getPingTimeout(), limit) || !suspect.isUsable() {
		return true
	}
	if other.role != suspect.role {
		return false
	}
	if state.lastRoundTrip > limit && exceedsLimit(suspect, pingRequest, limit) {
		return true
	}
	if !state.isReportedSlow {
		return false
	}
	// The report alone is no reason: a gateway that is far from the leader may be the nearest to this client.
	startTime := time.Now()
	_, err := other.roundTrip(ctx, leaderProbe)
	return (err == nil || errors.Is(err, ErrNotFound)) && exceedsLimit(suspect, leaderProbe, getSlowLimit(time.Since(startTime)))
}

func getSlowLimit(otherRoundTrip time.Duration) time.Duration {
	return otherRoundTrip*3/2 + minRoundTripGain
}

// exceedsLimit repeats request, because one late reply may be due to a lost segment.
func exceedsLimit(suspect *session, request clientproto.Request, limit time.Duration) bool {
	for range confirmationCount {
		if suspect.answersWithin(request, limit) {
			return false
		}
	}
	return true
}

// connectToAlternative expects the round trips that suspect had. It gives up a host whose kernel
// does not answer in that time, which costs no handshake, so it gets past many dead hosts quickly.
func (s *serverSet) connectToAlternative(ctx context.Context, suspect *session, preferredRole Role) (*session, error) {
	candidates := slices.DeleteFunc(s.listCandidatesAwayFrom(preferredRole, suspect.address), func(known server) bool {
		return known.address == suspect.address || !canSubstitute(known.role, preferredRole)
	})
	// After an outage of the client's own link, whichever server is next in line answers first.
	// Thousands of clients would end up on the voters.
	if isVoter := func(known server) bool { return known.role == service.RoleVoter && !known.isConfigured }; len(candidates) > 0 && !isVoter(candidates[0]) {
		candidates = slices.DeleteFunc(candidates, isVoter)
	}
	if len(candidates) == 0 {
		return nil, ErrUnreachable
	}
	deferRepeatedHosts(candidates)
	roundTrips := suspect.getLiveness().roundTrips
	timeout, mean := roundTrips.GetTimeout(), roundTrips.GetMean()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return s.raceConnections(ctx, connectionRace{
		candidates: candidates,
		hedgeDelay: max(timeout+handshakeRoundTripCount*mean, minComparisonHedgeDelay),
		maxWidth:   maxComparisonWidth,
		open: func(ctx context.Context, address string) (*session, error) {
			if !canBeSlower(suspect) {
				cancel()
				return nil, ctx.Err()
			}
			return s.openDataSession(ctx, address, preferredRole, timeout/2+mean)
		},
		recordFailure: func(string) {},
	})
}
