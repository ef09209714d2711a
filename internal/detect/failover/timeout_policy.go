package failover

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// timeoutPolicy detects elections that a transient outage of the leader's host caused.
type timeoutPolicy struct {
	// processNonces holds the latest nonce of each voter.
	processNonces map[string]uint64
	// silent is the latest leader that got less than PauseTimeout, until it sends again.
	silent      *silentLeader
	raisedUntil clock.Instant
}

type silentLeader struct {
	name         string
	term         event.Term
	processNonce uint64
	silenceStart clock.Instant
	// resumedAt is when the same process sent its next message, or clock.Never.
	resumedAt clock.Instant
}

func (p *timeoutPolicy) isRaised(now clock.Instant) bool { return now < p.raisedUntil }

func (p *timeoutPolicy) recordSilence(leader string, term event.Term, silenceStart clock.Instant) {
	p.silent = &silentLeader{name: leader, term: term, processNonce: p.processNonces[leader], silenceStart: silenceStart, resumedAt: clock.Never}
}

// recordHeartbeat discards a silence that the leader survived: no election resulted from it.
func (p *timeoutPolicy) recordHeartbeat(term event.Term) {
	if p.silent != nil && p.silent.term == term {
		p.silent = nil
	}
}

func (p *timeoutPolicy) recordMessage(now clock.Instant, name string, processNonce uint64, currentTerm event.Term) {
	p.processNonces[name] = processNonce
	silent := p.silent
	if silent == nil || silent.name != name || silent.processNonce != processNonce {
		return
	}
	silent.resumedAt = min(silent.resumedAt, now)
	if silent.resumedAt.Sub(silent.silenceStart) > maxTransientOutage {
		p.silent = nil
	} else if currentTerm > silent.term {
		p.raisedUntil, p.silent = silent.resumedAt.Add(RaisedTimeoutDuration), nil
	}
}
