package client

import (
	"errors"
	"time"
)

// retryBudget is shared by the reads and lookups of one Client. A call that a server has turned down receives
// from one of the two channels before it retries.
type retryBudget struct {
	earned chan struct{}
	// ticks costs nothing while no call waits.
	ticks <-chan time.Time
}

func newRetryBudget() *retryBudget {
	budget := &retryBudget{earned: make(chan struct{}, maxRetryBurst), ticks: time.Tick(retryInterval)}
	budget.addRetries(maxRetryBurst)
	return budget
}

func (b *retryBudget) recordSuccess() { b.addRetries(retriesPerSuccess) }

func (b *retryBudget) addRetries(count int) {
	for range count {
		select {
		case b.earned <- struct{}{}:
		default:
		}
	}
}

// needsRetryBudget exempts a lost connection, after which all its calls must move at once.
func needsRetryBudget(err error) bool { return !errors.Is(err, ErrUnreachable) }

// isServed reports whether a call that ended with err shows that the cluster serves requests.
func isServed(err error) bool {
	return err == nil || isRefusal(err) && !isExcess(err) && !isServerFailure(err)
}
