package client

import "github.com/quorlog/quorlog/internal/base/service"

// Member is one member as another sees it.
type Member struct {
	Name  string   `json:"name"`
	Role  Role     `json:"role"`
	State Liveness `json:"state"`
	// Zone is empty for a member without --zone, and below feature level 4.
	Zone string `json:"zone,omitempty"`
	// Phi is nil unless the reporting member observes this one.
	Phi *float64 `json:"phi"`
	// Address is the advertised host:port of the native protocol (TCP) and of gossip (UDP).
	Address string `json:"address"`
	HTTPURL string `json:"http_url"`
	// KafkaAddress is empty unless the member serves Kafka clients.
	KafkaAddress string `json:"kafka_address,omitempty"`
	// Accusations explain a Suspect or Dead state.
	Accusations []SuspicionReport `json:"accusations,omitempty"`
	// Impairments name what is wrong with a live member. They do not change State.
	Impairments []Impairment `json:"impairments,omitempty"`
}

// IsDraining reports whether m has announced that it is about to stop.
func (m Member) IsDraining() bool { return service.Member(m).IsDraining() }

type (
	// Liveness is "alive", "suspect", "dead" or "left".
	Liveness = service.Liveness
	// ImpairmentCause is "late", "lossy", "starved", "udp_blocked", "slow" or "draining". A later release may add others.
	ImpairmentCause = service.ImpairmentCause
)

// SuspicionReport is one member's evidence against another.
type SuspicionReport = struct {
	Accuser string `json:"accuser"`
	Reason  string `json:"reason"`
}

// Accusation is an alias of SuspicionReport.
type Accusation = SuspicionReport

// Impairment is one member's report that it or another is alive but degraded.
type Impairment = struct {
	Cause    ImpairmentCause `json:"cause"`
	Reporter string          `json:"reporter"`
	// Evidence is a phrase with the measured values.
	Evidence string `json:"evidence"`
}
