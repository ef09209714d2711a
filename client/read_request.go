package client

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// ReadRequest selects a page of events. The zero value selects the first page of the log.
type ReadRequest struct {
	// From is the first offset.
	From Offset
	// Since, unless zero, replaces From with the first offset whose timestamp is not before it.
	// The read starts earlier if the voters' clocks disagreed at that time.
	Since time.Time
	// Until, unless zero, ends the read before the first event whose timestamp is not before it.
	Until time.Time
	// Limit is the maximum event count. Zero selects [DefaultReadLimit]. A page is also bounded in bytes.
	Limit int
	// Wait is how long to wait for the first event before returning an empty page.
	Wait        time.Duration
	Consistency Consistency
	// MinEndOffset delays the response until the member's committed log reaches it.
	MinEndOffset Offset
	// Filter selects events on the server.
	Filter Filter
	// IsLast selects only the newest event of Filter.Key, as [Client.ReadLast] does. It allows no other position or condition except Filter.Topic.
	IsLast bool
}

func (r *ReadRequest) convert() service.ReadRequest {
	return service.ReadRequest{From: r.From, Since: r.Since, Until: r.Until, Limit: r.Limit, Wait: r.Wait,
		Consistency: r.Consistency, MinEndOffset: r.MinEndOffset, Filter: event.Filter(r.Filter), IsLast: r.IsLast}
}

// Consistency selects how current a read must be.
type Consistency = service.Consistency

// The consistency levels.
const (
	// ConsistencyDefault is ConsistencyFollower on followers and ConsistencyLeader elsewhere.
	ConsistencyDefault = service.ConsistencyDefault
	// ConsistencyLeader includes every append acknowledged to any client before the read began.
	ConsistencyLeader = service.ConsistencyLeader
	// ConsistencyFollower may lag, but includes all that this client has appended or read.
	ConsistencyFollower = service.ConsistencyFollower
)

// Filter selects the events that meet all its conditions. The zero value selects every event.
type Filter struct {
	// KeyPrefix, unless empty, must start the event's key.
	KeyPrefix []byte
	// Each of Headers must equal one of the event's. A nil Value matches any value.
	Headers []Header
	// Key, unless nil, must equal the event's key. An empty Key does not match an event without one.
	Key []byte
	// Topic, unless it is empty or "events", must equal the event's topic.
	Topic string
	// Partitions, unless zero, must contain the event's partition.
	Partitions PartitionSet
}

// IsZero reports whether the filter has no condition.
func (f Filter) IsZero() bool { return event.Filter(f).IsZero() }

// PartitionSet is some of Count partitions. Workers that use one Count and divide the indexes get each event once.
type PartitionSet = struct {
	Count int
	// Indexes are from 0 to Count-1.
	Indexes []Partition
}

// Partition is the index of a partition.
type Partition = event.Partition
