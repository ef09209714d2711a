// Package phi implements the phi-accrual failure detector (Hayashibara et al., 2004).
//
// Phi is -log10 of the probability that a heartbeat interval exceeds the current silence,
// under a normal distribution fitted to recent intervals.
package phi

import (
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

// Config holds a detector's parameters. With regular heartbeats, phi reaches a Threshold of 8
// after a silence of Interval + AcceptablePause + 5.61 * MinStandardDeviation.
type Config struct {
	// Interval is the sender's heartbeat period. It is the initial and the lowest mean.
	Interval time.Duration
	// MinStandardDeviation must be positive. Without it, regular heartbeats would make a
	// delay of microseconds cross the threshold.
	MinStandardDeviation time.Duration
	// AcceptablePause is added to the mean, for pauses too rare to be learned from samples.
	AcceptablePause time.Duration
	// Threshold is the phi that Deadline refers to, from 1 to 15.
	Threshold float64
}

// Detector observes one sender. It is not safe for concurrent use.
type Detector struct {
	config Config
	// thresholdScore is the standard score at which phi equals config.Threshold.
	thresholdScore float64
	// mean and variance describe the heartbeat intervals, in nanoseconds.
	mean, variance float64
	silenceStart   clock.Instant
	// lastHeartbeat is clock.Never before the first heartbeat.
	lastHeartbeat clock.Instant
}

// New returns a detector whose silence starts at now, so it detects a sender that never sends.
func New(config Config, now clock.Instant) *Detector {
	return &Detector{
		config:         config,
		thresholdScore: math.Sqrt2 * math.Erfcinv(2*math.Pow(10, -config.Threshold)),
		mean:           float64(config.Interval),
		silenceStart:   now,
		lastHeartbeat:  clock.Never,
	}
}

// ObserveHeartbeat records the arrival of a scheduled heartbeat.
func (d *Detector) ObserveHeartbeat(now clock.Instant) {
	// An interval that crossed the threshold is an outage. As a sample it would inflate the
	// variance and delay the next detection by seconds.
	if d.lastHeartbeat <= now && now.Sub(d.lastHeartbeat) < d.getTimeout() {
		difference := float64(now.Sub(d.lastHeartbeat)) - d.mean
		d.mean += sampleWeight * difference
		d.variance = (1 - sampleWeight) * (d.variance + sampleWeight*difference*difference)
	}
	d.lastHeartbeat = now
	d.ResetSilence(now)
}

// ResetSilence restarts the silence at now without taking a sample. Call it for traffic other
// than heartbeats, and after a pause of the observer itself.
func (d *Detector) ResetSilence(now clock.Instant) { d.silenceStart = max(d.silenceStart, now) }

// Phi returns the suspicion level at now. It is finite and not negative.
func (d *Detector) Phi(now clock.Instant) float64 {
	return computePhi((float64(now.Sub(d.silenceStart)) - d.getExpectedSilence()) / d.getStandardDeviation())
}

// Deadline returns the instant at which phi reaches the threshold if the silence continues.
func (d *Detector) Deadline() clock.Instant { return d.silenceStart.Add(d.getTimeout()) }

func (d *Detector) getTimeout() time.Duration {
	return time.Duration(math.Ceil(d.getExpectedSilence() + d.thresholdScore*d.getStandardDeviation()))
}

// getExpectedSilence bounds the mean from below, because heartbeats that queued during a pause
// arrive together and would otherwise shorten the timeout.
func (d *Detector) getExpectedSilence() float64 {
	return max(d.mean, float64(d.config.Interval)) + float64(d.config.AcceptablePause)
}

func (d *Detector) getStandardDeviation() float64 {
	return max(math.Sqrt(d.variance), float64(d.config.MinStandardDeviation))
}
