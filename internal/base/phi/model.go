package phi

import (
	"math"
	"time"
)

// Bounds holds the constants of a Model. They limit what it learns, and decide nothing within those limits.
type Bounds struct {
	// MinTimeout and MaxTimeout bound GetTimeout. MaxTimeout also applies before the first sample.
	MinTimeout, MaxTimeout time.Duration
	// Threshold is the phi at which a wait times out, from 1 to 15.
	Threshold float64
}

// Model is a normal distribution that is fitted to the recent durations of one kind of wait, such as
// the replies of one peer. It is not safe for concurrent use.
type Model struct {
	bounds Bounds
	// thresholdScore is the standard score at which phi equals bounds.Threshold.
	thresholdScore float64
	// mean and variance are in nanoseconds.
	mean, variance float64
	sampleCount    int
}

// NewModel returns a Model without samples.
func NewModel(bounds Bounds) Model {
	return Model{bounds: bounds, thresholdScore: math.Sqrt2 * math.Erfcinv(2*math.Pow(10, -bounds.Threshold))}
}

// Observe records a completed wait. One that timed out counts only as long as the timeout: an outage
// then barely delays the next detection, and lasting jitter still raises the timeout within a few samples.
func (m *Model) Observe(wait time.Duration) {
	sample := float64(min(wait, m.GetTimeout()))
	if m.sampleCount++; m.sampleCount == 1 {
		m.mean, m.variance = sample, sample*sample/4
		return
	}
	weight, difference := max(sampleWeight, 1/float64(m.sampleCount)), sample-m.mean
	m.mean += weight * difference
	m.variance = (1 - weight) * (m.variance + weight*difference*difference)
}

// GetMean returns the expected wait, or 0 before the first sample.
func (m *Model) GetMean() time.Duration { return time.Duration(m.mean) }

// GetTimeout returns the wait at which phi reaches the threshold.
func (m *Model) GetTimeout() time.Duration {
	if m.sampleCount == 0 {
		return m.bounds.MaxTimeout
	}
	return min(max(time.Duration(m.mean+m.thresholdScore*math.Sqrt(m.variance)), m.bounds.MinTimeout), m.bounds.MaxTimeout)
}

// GetPhi returns the suspicion level of a wait. It is finite and not negative.
func (m *Model) GetPhi(wait time.Duration) float64 {
	timeout := float64(m.GetTimeout())
	mean := min(m.mean, timeout-1)
	return computePhi(m.thresholdScore * (float64(wait) - mean) / (timeout - mean))
}

func computePhi(score float64) float64 {
	if score > asymptoticScore {
		return (score*score/2 + math.Log(score*math.Sqrt(2*math.Pi))) / math.Ln10
	}
	return max(0, -math.Log10(math.Erfc(score/math.Sqrt2)/2))
}
