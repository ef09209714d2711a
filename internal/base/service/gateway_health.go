package service

import (
	"slices"
	"time"
)

// SlowGatewayWarning begins the warning of a gateway that is not ready because it is slow.
const SlowGatewayWarning = "this gateway is much slower than its peers"

// GatewayHealth is what a gateway knows of its own path to the leader.
type GatewayHealth struct {
	// SlowEvidence is "" unless the leader finds this gateway much slower than its peers.
	SlowEvidence string
	// RoundTrip is the leader's latest to this gateway, and PeerRoundTrip its median to all. Both are 0 until measured.
	RoundTrip, PeerRoundTrip time.Duration
	RelayStatistics
}

// RelayStatistics counts from the start of the process.
type RelayStatistics struct {
	// BypassCount counts the times that a relay became unusable.
	BypassCount int64
}

// IsSlowGateway reports whether m is a gateway that says of itself that it is much slower than its peers.
func (m Member) IsSlowGateway() bool {
	return m.Role == RoleGateway && slices.ContainsFunc(m.Impairments, func(impairment Impairment) bool {
		return impairment.Cause == ImpairmentSlow && impairment.Reporter == m.Name
	})
}
