// Package backoff computes the delays between the attempts of an operation that keeps failing.
package backoff

import "time"

// Policy doubles a delay from Min to Max.
type Policy struct {
	Min, Max time.Duration
}

// GetDelay returns the delay that follows previous, which is 0 before the first.
func (p Policy) GetDelay(previous time.Duration) time.Duration {
	return min(max(2*previous, p.Min), p.Max)
}

// GetNthDelay returns the delay after retryCount earlier ones.
func (p Policy) GetNthDelay(retryCount int) time.Duration {
	delay := p.GetDelay(0)
	for ; retryCount > 0 && delay < p.Max; retryCount-- {
		delay = p.GetDelay(delay)
	}
	return delay
}

// AddJitter shortens delay by up to half, so that members which failed together do not retry together.
// fraction is a random number in [0, 1).
func AddJitter(delay time.Duration, fraction float64) time.Duration {
	return delay - time.Duration(fraction*float64(delay)/2)
}
