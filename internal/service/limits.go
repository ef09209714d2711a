package service

import (
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/problem"
)

// Limits that every API applies before it calls a Backend.
const (
	// MaxTimeout bounds the timeout that a request may set.
	MaxTimeout = time.Minute
	// MaxWait bounds ReadRequest.Wait.
	MaxWait = 5 * time.Minute
	// MaxPageEvents bounds the event count of a page.
	MaxPageEvents = 100_000
)

// Normalize validates a user's request, and brings Limit and Since into the ranges that a
// Reader accepts. Its errors are *problem.Error.
func (r ReadRequest) Normalize() (ReadRequest, error) {
	switch {
	case r.Limit < 1:
		return r, problem.Errorf(problem.InvalidRequest, "limit is %d; use at least 1", r.Limit)
	case r.Wait < 0 || r.Wait > MaxWait:
		return r, problem.Errorf(problem.InvalidRequest, "wait is %s; use 0s to %s", r.Wait, MaxWait)
	case r.Consistency > ConsistencyFollower:
		return r, problem.Errorf(problem.InvalidRequest, "consistency is %d; use default (0), leader (1) or follower (2)", r.Consistency)
	}
	r.Limit = min(r.Limit, MaxPageEvents)
	// Outside this range UnixNano overflows, and a time in the year 9999 would select old events.
	earliest, latest := time.Unix(0, 0), time.Unix(0, math.MaxInt64)
	if r.Since.After(latest) {
		r.Since = latest
	} else if !r.Since.IsZero() && r.Since.Before(earliest) {
		r.Since = earliest
	}
	return r, r.Filter.Validate()
}
