package service

import "fmt"

// SlowCause is the respect in which a voter is slow.
type SlowCause string

// The causes.
const (
	SlowDelay      SlowCause = "delay"
	SlowPacketLoss SlowCause = "packet_loss"
	SlowPauses     SlowCause = "pauses"
)

// SlowVoter is the evidence that a voter is measurably slower than another.
type SlowVoter struct {
	Name     string           `json:"name"`
	Cause    SlowCause        `json:"cause"`
	Measured VoterMeasurement `json:"measured"`
	// Alternative names the better voter.
	Alternative         string           `json:"alternative"`
	AlternativeMeasured VoterMeasurement `json:"alternative_measured"`
}

// VoterMeasurement holds the worst values that a majority of the voters have measured of one voter.
type VoterMeasurement struct {
	RoundTripMilliseconds float64 `json:"round_trip_ms"`
	LossRatio             float64 `json:"loss_ratio"`
	// PausedMilliseconds covers two minutes, and counts at most 600 ms of each pause.
	PausedMilliseconds int64 `json:"paused_ms"`
}

// Describe returns the evidence as a phrase, such as "round trips of 51 ms, against 1 ms for v2". It is not escaped.
func (v SlowVoter) Describe() string {
	own, other := v.Measured, v.AlternativeMeasured
	switch v.Cause {
	case SlowPacketLoss:
		return fmt.Sprintf("%.1f%% packet loss, against %.1f%% for %s", 100*own.LossRatio, 100*other.LossRatio, v.Alternative)
	case SlowPauses:
		return fmt.Sprintf("repeated pauses of at least %d ms in total, against %d ms for %s", own.PausedMilliseconds, other.PausedMilliseconds, v.Alternative)
	}
	return fmt.Sprintf("round trips of %.0f ms, against %.0f ms for %s", own.RoundTripMilliseconds, other.RoundTripMilliseconds, v.Alternative)
}
