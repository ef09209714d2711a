package service

import (
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// Consistency selects how current a read must be.
type Consistency uint8

// The consistency levels.
const (
	// ConsistencyDefault is ConsistencyFollower on followers and ConsistencyLeader elsewhere.
	ConsistencyDefault Consistency = iota
	// ConsistencyLeader includes every append acknowledged before the read began.
	ConsistencyLeader
	// ConsistencyFollower may lag.
	ConsistencyFollower
)

// ReadRequest selects a page of events.
type ReadRequest struct {
	From event.Offset
	// Since, unless zero, replaces From with the first offset whose timestamp is not before it.
	// Package readfilter starts earlier if the voters' clocks disagreed at that time.
	Since time.Time
	// Until, unless zero, ends the read before the first event whose timestamp is not before it.
	Until time.Time
	// Limit is the maximum event count, at least 1. A page is also bounded in bytes.
	Limit int
	// Wait is how long to wait for the first event before returning an empty page.
	Wait        time.Duration
	Consistency Consistency
	// MinEndOffset delays the answer until the member's committed log reaches it.
	MinEndOffset event.Offset
	// Filter selects events on the server. Package readfilter applies it and Until; a Reader ignores both.
	Filter event.Filter
	// IsLast selects only the newest event of Filter.Key, in Filter.Topic if that is set. It is always a leader read,
	// and takes no other position or condition. Package readbudget applies it.
	IsLast bool
	// OmitsEvents permits a Reader to return only From and the end of the log. Clients cannot send it.
	OmitsEvents bool
}

// Normalize validates a user's request, and brings Limit, Since and Until into the ranges that a
// Reader accepts. Its errors are *problem.Error.
func (r ReadRequest) Normalize() (ReadRequest, error) {
	switch {
	case r.Limit < 1:
		return r, problem.Errorf(problem.InvalidRequest, "limit is %d; use at least 1", r.Limit)
	case r.Wait < 0 || r.Wait > MaxWait:
		return r, problem.Errorf(problem.InvalidRequest, "wait is %s; use 0s to %s", r.Wait, MaxWait)
	case r.Consistency > ConsistencyFollower:
		return r, problem.Errorf(problem.InvalidRequest, "consistency is %d; use default (0), leader (1) or follower (2)", r.Consistency)
	case !r.Until.IsZero() && r.Until.Before(r.Since):
		return r, problem.Errorf(problem.InvalidRequest, "until is %s, before since at %s; swap them",
			r.Until.UTC().Format(time.RFC3339Nano), r.Since.UTC().Format(time.RFC3339Nano))
	case r.IsLast && !r.selectsOnlyKey():
		return r, problem.Errorf(problem.InvalidRequest, "last reads a key's newest event from the leader; give a key, optionally a topic, and no other filter, position, wait or consistency")
	case r.IsLast:
		r.Consistency = ConsistencyLeader
	}
	r.Limit, r.Since, r.Until = min(r.Limit, MaxPageEvents), clampTime(r.Since), clampTime(r.Until)
	return r, r.Filter.Validate()
}

func (r *ReadRequest) selectsOnlyKey() bool {
	others := r.Filter
	others.Key, others.Topic = nil, ""
	return r.Filter.Key != nil && others.IsZero() && r.From == 0 && r.Since.IsZero() && r.Until.IsZero() && r.Wait == 0 && r.Consistency != ConsistencyFollower
}

// clampTime keeps UnixNano from overflowing, with which a time in the year 9999 would select old events.
func clampTime(value time.Time) time.Time {
	earliest, latest := time.Unix(0, 0).UTC(), time.Unix(0, math.MaxInt64).UTC()
	if value.After(latest) {
		return latest
	} else if !value.IsZero() && value.Before(earliest) {
		return earliest
	}
	return value
}

// sinceClockTolerance is how far the clock that a Since was read from may be ahead.
const sinceClockTolerance = time.Second

// CheckSince refuses a read whose wait ends before Since. A reader that waits is following the log,
// and would continue from the NextOffset of the empty page, which selects events before Since.
func (r ReadRequest) CheckSince(now time.Time) error {
	if r.Wait > 0 && r.Since.After(now.Add(r.Wait+sinceClockTolerance)) {
		return problem.Errorf(problem.InvalidRequest, "since is %s, after the end of the wait of %s; use /v1/tail?since=, or WaitForOffset in the Go client",
			r.Since.UTC().Format(time.RFC3339), r.Wait)
	}
	return nil
}

// MustRepeatSince reports whether page, the answer to r, found no event at or after Since. Events
// before Since may then still commit at page.NextOffset.
func (r ReadRequest) MustRepeatSince(page Page) bool {
	return !r.Since.IsZero() && page.NextOffset == page.From && !page.IsUntilReached
}
