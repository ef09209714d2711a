package failover

import (
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
)

// RaisedAllowanceDuration is how long a silent kernel gets PauseAllowance after a leader that was
// deposed for its silence turned out to be alive.
const RaisedAllowanceDuration = 5 * time.Minute

// allowancePolicy detects elections that a transient outage of the leader's host caused.
type allowancePolicy struct {
	// processNonces holds the latest nonce of each voter.
	processNonces map[string]uint64
	// silent is the latest leader whose kernel was silent, until it sends again.
	silent      *silentLeader
	raisedUntil clock.Instant
}

type silentLeader struct {
	name         string
	term         event.Term
	processNonce uint64
	// resumedAt is when the same process sent its next message, or clock.Never.
	resumedAt clock.Instant
}

func (p *allowancePolicy) isRaised(now clock.Instant) bool { return now < p.raisedUntil }

func (p *allowancePolicy) recordSilence(leader string, term event.Term) {
	p.silent = &silentLeader{name: leader, term: term, processNonce: p.processNonces[leader], resumedAt: clock.Never}
}

// recordHeartbeat discards a silence that the leader survived: no election resulted from it.
func (p *allowancePolicy) recordHeartbeat(term event.Term) {
	if p.silent != nil && p.silent.term == term {
		p.silent = nil
	}
}

func (p *allowancePolicy) recordMessage(now clock.Instant, name string, processNonce uint64, currentTerm event.Term) {
	p.processNonces[name] = processNonce
	silent := p.silent
	if silent == nil || silent.name != name || silent.processNonce != processNonce {
		return
	}
	silent.resumedAt = min(silent.resumedAt, now)
	if currentTerm > silent.term {
		p.raisedUntil, p.silent = silent.resumedAt.Add(RaisedAllowanceDuration), nil
	}
}
