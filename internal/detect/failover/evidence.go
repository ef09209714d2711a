package failover

import "github.com/quorlog/quorlog/internal/base/event"

// Reason is why a voter suspects the leader.
type Reason string

// The reasons.
const (
	// ReasonNone means that the leader is not suspected.
	ReasonNone Reason = ""
	// ReasonProcessExited means that the leader's port refuses connections or has another process.
	ReasonProcessExited Reason = "process_exited"
	// ReasonHostSilent means that neither the leader's process nor its kernel answers.
	ReasonHostSilent Reason = "host_silent"
	// ReasonPaused means that phi was high for a Monitor that replaces a paused leader.
	ReasonPaused Reason = "paused"
	// ReasonPauseExceeded means that heartbeats were missing for the whole pause timeout.
	ReasonPauseExceeded Reason = "pause_exceeded"
)

// KernelState is what the probe connections show of the leader's host.
type KernelState string

// The kernel states.
const (
	// KernelUnknown means that there are too few probes or connections for a verdict.
	KernelUnknown KernelState = "unknown"
	// KernelAcknowledging means that TCP acknowledges probes, so the host and the link work.
	KernelAcknowledging KernelState = "acknowledging"
	// KernelSilent means that no connection's probes are acknowledged.
	KernelSilent KernelState = "silent"
	// KernelRefusing means that no process listens on the leader's port.
	KernelRefusing KernelState = "refusing"
	// KernelOtherProcess means that a different process listens on the leader's port.
	KernelOtherProcess KernelState = "other_process"
)

// Evidence is one voter's observation of the leader at one instant.
type Evidence struct {
	Leader string     `json:"leader"`
	Term   event.Term `json:"term"`
	Reason Reason     `json:"reason,omitempty"`
	Phi    float64    `json:"phi"`
	// SilenceMilliseconds is the time since the last heartbeat, without the observer's own pauses.
	SilenceMilliseconds int64       `json:"silence_ms"`
	Kernel              KernelState `json:"kernel"`
	// IsTimeoutRaised is true while every silence gets the whole pause timeout.
	IsTimeoutRaised bool `json:"allowance_raised"`
}
