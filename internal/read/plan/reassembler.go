package feedplan

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
)

// indexRange is unrequested while chargedBytes is 0, and then in flight until it has batches.
type indexRange struct {
	first, last  event.Index
	chargedBytes int
	batches      []event.Batch
}

// Reassembler divides a part of the log into queries that may run in parallel, and returns
// their results in order, with the checksum chain verified.
type Reassembler struct {
	// ranges are consecutive, and cover what follows log position.
	ranges         []indexRange
	logPosition    event.LogPosition
	meanBatchBytes int
	// chargedBytes counts the results that are buffered or expected.
	chargedBytes, maxBytes int
}

// NewReassembler covers the batches that follow after, through index through. It reads ahead
// by up to maxBytes.
func NewReassembler(after event.LogPosition, through event.Index, maxBytes int) *Reassembler {
	reassembler := &Reassembler{logPosition: after, maxBytes: maxBytes}
	if through > after.Index {
		reassembler.ranges = []indexRange{{first: after.Index + 1, last: through}}
	}
	return reassembler
}

// IsDone reports whether TakeBatches has returned everything.
func (r *Reassembler) IsDone() bool { return len(r.ranges) == 0 }

// TakeQuery returns the next query to start, if there is one within the memory bound.
func (r *Reassembler) TakeQuery() (Query, bool) {
	i := slices.IndexFunc(r.ranges, func(candidate indexRange) bool { return candidate.chargedBytes == 0 })
	expectedBytes := max(ChunkBytes, r.meanBatchBytes)
	if i > 0 && i < r.maxBytes/expectedBytes/priorityRangeDivisor && r.ranges[0].batches == nil {
		r.evictResultsAfter(i, r.maxBytes-expectedBytes)
	}
	// The first range is exempt from the bound, because nothing is released until it arrives.
	if i < 0 || i > 0 && r.chargedBytes+expectedBytes > r.maxBytes {
		return Query{}, false
	}
	// The first query covers everything. Its partial result gives the batch size.
	if r.meanBatchBytes > 0 {
		r.splitRange(i, max(1, targetRangeBytes/r.meanBatchBytes))
	}
	r.chargeRange(i, expectedBytes)
	query := NewQuery(AtIndex(r.ranges[i].first), ChunkBytes)
	query.Through = r.ranges[i].last
	return query, true
}

// AddResult records a non-empty prefix of what a query from TakeQuery selects.
func (r *Reassembler) AddResult(batches []event.Batch) {
	i := slices.IndexFunc(r.ranges, func(candidate indexRange) bool { return candidate.first == batches[0].Index() })
	byteCount := CountBytes(batches)
	r.splitRange(i, len(batches))
	r.chargeRange(i, byteCount)
	r.ranges[i].batches = batches
	if r.meanBatchBytes == 0 {
		r.meanBatchBytes = byteCount / len(batches)
	}
	r.meanBatchBytes += (byteCount/len(batches) - r.meanBatchBytes) / 4
}

// TakeBatches returns the next batches in log order, or nil if they have not arrived. It joins the
// results that have, so a consumer that falls behind pays its cost for each call less often.
func (r *Reassembler) TakeBatches() (batches []event.Batch, err error) {
	for byteCount := 0; !r.IsDone() && r.ranges[0].batches != nil; {
		next := r.ranges[0]
		if byteCount += next.chargedBytes; batches != nil && byteCount > maxJoinedBytes {
			break
		}
		if err := CheckContinuity(r.logPosition, next.batches[0]); err != nil {
			return nil, err
		}
		r.chargeRange(0, 0)
		batches, r.logPosition, r.ranges = append(batches, next.batches...), GetLastLogPosition(next.batches), slices.Delete(r.ranges, 0, 1)
	}
	return batches, nil
}

// evictResultsAfter discards results after range i, last first, until chargedBytes is at most limitBytes.
func (r *Reassembler) evictResultsAfter(i, limitBytes int) {
	for last := len(r.ranges) - 1; last > i && r.chargedBytes > limitBytes; last-- {
		if r.ranges[last].batches != nil {
			r.ranges[last].batches = nil
			r.chargeRange(last, 0)
		}
	}
}

// splitRange shortens range i to batchCount batches, and leaves the remainder unrequested.
func (r *Reassembler) splitRange(i, batchCount int) {
	remainder := indexRange{first: r.ranges[i].first + event.Index(batchCount), last: r.ranges[i].last}
	if remainder.first <= remainder.last {
		r.ranges[i].last = remainder.first - 1
		r.ranges = slices.Insert(r.ranges, i+1, remainder)
	}
}

func (r *Reassembler) chargeRange(i, byteCount int) {
	r.chargedBytes += byteCount - r.ranges[i].chargedBytes
	r.ranges[i].chargedBytes = byteCount
}
