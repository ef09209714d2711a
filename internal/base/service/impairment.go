package service

import (
	"slices"
)

// ImpairmentCause classifies the fault of a member that is alive.
type ImpairmentCause string

// The causes of an Impairment. A later release may add others.
const (
	// ImpairmentLate means that the member's round trips take much longer than those of its peers.
	ImpairmentLate ImpairmentCause = "late"
	// ImpairmentLossy means that the member loses far more packets than its peers.
	ImpairmentLossy ImpairmentCause = "lossy"
	// ImpairmentStarved means that the member's process is paused far more often than its peers.
	ImpairmentStarved ImpairmentCause = "starved"
	// ImpairmentUDPBlocked means that TCP reaches the member and gossip's datagrams do not.
	ImpairmentUDPBlocked ImpairmentCause = "udp_blocked"
	// ImpairmentSlow is the verdict of the member's role, on evidence other than gossip's.
	ImpairmentSlow ImpairmentCause = "slow"
	// ImpairmentDraining is a member's own statement that it is about to stop.
	ImpairmentDraining ImpairmentCause = "draining"
)

// Impairment is one member's report about itself or another.
type Impairment = struct {
	Cause    ImpairmentCause `json:"cause"`
	Reporter string          `json:"reporter"`
	// Evidence is a phrase with the measured values.
	Evidence string `json:"evidence"`
}

// IsDraining reports whether m has announced that it is about to stop.
func (m Member) IsDraining() bool {
	return slices.ContainsFunc(m.Impairments, func(impairment Impairment) bool {
		return impairment.Cause == ImpairmentDraining && impairment.Reporter == m.Name
	})
}
