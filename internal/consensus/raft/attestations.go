package raft

// Attestations are the statements of an operator that a voter still relies on.
type Attestations struct {
	isIntact, isTakeoverAttested, isOriginAttested bool
	attestedIncarnation, quarantinedIncarnation    Incarnation
}

// GetAttestations omits a disk that only a marker shows to be intact. The next Replica takes another incarnation, which
// could outrank a copy that runs in its place, and only the operator has excluded that.
func (r *Replica) GetAttestations() Attestations {
	return Attestations{
		isIntact:           r.recovery.isAttested && r.phase != PhaseVerified && r.isTrusted(),
		isTakeoverAttested: r.takeover.isAttested, isOriginAttested: r.takeover.isOriginAttested,
		attestedIncarnation: r.takeover.attestedIncarnation, quarantinedIncarnation: r.takeover.quarantinedIncarnation,
	}
}
