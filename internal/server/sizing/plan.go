// Package sizing divides a member's memory limit among its caches, queues and garbage collector.
// journal/decisions/memory-limits.md has the measurements.
package sizing

import (
	"cmp"

	"github.com/dustin/go-humanize"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/write/forward"
)

const (
	mib = humanize.MiByte

	// The last 1/kernelShareDivisor of the limit, and at least minKernelBytes, is left for socket buffers,
	// the page cache and the program's code.
	kernelShareDivisor = 8
	minKernelBytes     = 28 * mib
	// decoderBytes is the temporary memory for decoding one large line or Kafka batch.
	decoderBytes        = 20 * mib
	decoderShareDivisor = 8
	// maxBallastBytes is reached at a limit of 1.9 GiB.
	maxBallastBytes = 384 * mib
	// A resident heap is the ballast's size plus twice the live heap, so a third leaves another third for live data.
	ballastShareDivisor = 3
	// connectionBytes is the stack and the state of a busy client connection.
	connectionBytes = 16 << 10
)

// Plan is a member's use of memory. A field that does not apply to the member's role is 0.
type Plan struct {
	// LimitBytes is the memory that the process may use.
	LimitBytes int64
	// TailBytes bounds the newest committed batches.
	TailBytes int64
	// IndexBytes bounds a voter's request ID index, which is outside the Go heap.
	IndexBytes int64
	// DigestBytes bounds a leader's digests of recent appends, which are outside the Go heap too.
	DigestBytes int64
	// BacklogBytes bounds the batches that wait for a voter's disk.
	BacklogBytes int64
	// PendingBytes bounds the appends that await the leader's answer, and again those that the leader has not answered.
	PendingBytes int64
	// ClientBytes bounds partly received requests and unsent responses.
	ClientBytes int64
	// ColdBatchBytes bounds each of the four uses of cold batches: sending, receiving, reading ahead and sharing.
	ColdBatchBytes int64
	// KafkaReadAheadBytes bounds the pages that are encoded before a consumer requests them.
	KafkaReadAheadBytes int64
	// DecoderCount bounds the large requests that are decoded at once.
	DecoderCount int
	// HeapBytes bounds the Go runtime's resident memory. Near it, garbage is collected more often.
	HeapBytes int64
	// BallastBytes is added to the garbage that accumulates between two collections on a voter.
	BallastBytes int64
}

// ComputePendingBytes reduces a gateway's PendingBytes so that those and its client connections take at most half of
// the heap. With more, the collector would run without a pause, and the queue would never drain.
func (p Plan) ComputePendingBytes(connectionCount int) int64 {
	remainingBytes := p.HeapBytes/2 - int64(connectionCount)*connectionBytes
	return min(p.PendingBytes, max(remainingBytes/mib*mib, minQueueBytes))
}

// share is 1/divisor of the memory limit, but from minBytes to maxBytes. The zero value is no memory.
type share struct{ divisor, minBytes, maxBytes int64 }

func (s share) computeBytes(limitBytes int64) int64 {
	return min(max(limitBytes/max(s.divisor, 1), s.minBytes), s.maxBytes)
}

// Each minimum holds the largest request, batch or page of its kind.
const (
	minTailBytes      = 4 * mib
	minQueueBytes     = 8 * mib
	minBacklogBytes   = 32 * mib
	minClientBytes    = 32 * mib
	minReadAheadBytes = 10 * mib
)

// A voter's pending share holds peak load through a pause of 900 ms from a limit of 1 GiB up.
var sharesByRole = map[service.Role]struct{ tail, index, digests, backlog, pending, client, coldBatches, kafkaReadAhead share }{
	service.RoleVoter: {
		// A killed voter looks paused until its memory is freed, so a larger tail slows failover.
		tail:        share{32, minTailBytes, 64 * mib},
		index:       share{4, 8 * mib, dedup.DefaultMemoryBytes},
		digests:     share{64, mib, dedup.DefaultDigestBytes},
		backlog:     share{10, minBacklogBytes, raft.DefaultLimits.BacklogBytes},
		pending:     share{12, minQueueBytes, forward.DefaultMaxPendingBytes},
		client:      share{14, minClientBytes, budget.DefaultClientBytes},
		coldBatches: share{48, minQueueBytes, 32 * mib},
	},
	service.RoleFollower: {
		tail:           share{6, minTailBytes, 256 * mib},
		pending:        share{12, minQueueBytes, forward.DefaultMaxPendingBytes},
		client:         share{6, minClientBytes, budget.DefaultClientBytes},
		coldBatches:    share{32, minQueueBytes, 32 * mib},
		kafkaReadAhead: share{10, minReadAheadBytes, budget.DefaultKafkaReadAheadBytes},
	},
	service.RoleGateway: {
		tail:           share{1, minTailBytes, minTailBytes},
		pending:        share{6, minQueueBytes, forward.DefaultMaxPendingBytes},
		client:         share{4, minClientBytes, budget.DefaultClientBytes},
		coldBatches:    share{1, 2 * mib, 2 * mib},
		kafkaReadAhead: share{10, minReadAheadBytes, budget.DefaultKafkaReadAheadBytes},
	},
}

// Inputs holds the arguments of ComputePlan.
type Inputs struct {
	Role        service.Role
	LimitBytes  int64
	ThreadCount int
	// TailBytes and IndexBytes replace the derived sizes, unless they are 0.
	TailBytes, IndexBytes int64
}

// ComputePlan returns sizes that fit inputs.LimitBytes even if all queues and caches are full at once.
// That holds from 512 MiB up on a voter, 256 MiB on a follower and 128 MiB on a gateway.
func ComputePlan(inputs Inputs) Plan {
	shares, limitBytes := sharesByRole[inputs.Role], inputs.LimitBytes
	plan := Plan{
		LimitBytes:          limitBytes,
		TailBytes:           cmp.Or(inputs.TailBytes, shares.tail.computeBytes(limitBytes)),
		DigestBytes:         shares.digests.computeBytes(limitBytes),
		BacklogBytes:        shares.backlog.computeBytes(limitBytes),
		PendingBytes:        shares.pending.computeBytes(limitBytes),
		ClientBytes:         shares.client.computeBytes(limitBytes),
		ColdBatchBytes:      shares.coldBatches.computeBytes(limitBytes),
		KafkaReadAheadBytes: shares.kafkaReadAhead.computeBytes(limitBytes),
		DecoderCount:        int(max(1, min(limitBytes/decoderShareDivisor/decoderBytes, int64(inputs.ThreadCount)))),
	}
	if inputs.Role == service.RoleVoter {
		plan.IndexBytes = cmp.Or(inputs.IndexBytes, shares.index.computeBytes(limitBytes))
	}
	// An index fills its memory over months. A large explicit size must not make the collector run constantly before then.
	plan.HeapBytes = max(limitBytes-max(limitBytes/kernelShareDivisor, minKernelBytes)-plan.IndexBytes-plan.DigestBytes, limitBytes/2)
	if inputs.Role == service.RoleVoter {
		plan.BallastBytes = min(plan.HeapBytes/ballastShareDivisor, maxBallastBytes)
	}
	return plan
}

// GetClientLimits returns the part of the plan that the APIs enforce.
func (p Plan) GetClientLimits() budget.Limits {
	return budget.Limits{ClientBytes: int(p.ClientBytes), KafkaReadAheadBytes: int(p.KafkaReadAheadBytes), DecoderCount: p.DecoderCount}
}
