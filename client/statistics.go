package client

import "sync/atomic"

// Statistics counts what a [Client] has done to get past slow and failed servers, since [New].
type Statistics struct {
	// HedgeCount counts the copies of appends that were sent while an earlier copy was unanswered.
	HedgeCount int64
	// MoveCount counts the connections that were given up for another server, because theirs
	// was silent, slow, failed or refused requests.
	MoveCount int64
	// RetryCount counts the attempts of appends that followed a failed one.
	RetryCount int64
	// DialCount counts connection attempts, successful or not.
	DialCount int64
	// AppendServer is the address that appends last connected to, or empty.
	AppendServer string
}

type counters struct {
	hedges, moves, retries, dials atomic.Int64
}

// GetStatistics does not block, and also works after [Client.Close].
func (c *Client) GetStatistics() Statistics {
	counts := &c.servers.counters
	statistics := Statistics{HedgeCount: counts.hedges.Load(), MoveCount: counts.moves.Load(), RetryCount: counts.retries.Load(), DialCount: counts.dials.Load()}
	if current := c.sessions.appendSession.Load(); current != nil {
		statistics.AppendServer = current.address
	}
	return statistics
}
