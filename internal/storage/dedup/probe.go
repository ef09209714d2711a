package dedup

import "github.com/quorlog/quorlog/internal/base/event"

// Probe returns an offset before which no append has requestID, from memory alone. It returns
// 0 when only Lookup can tell.
func (x *Index) Probe(requestID string) (absentBefore event.Offset) {
	x.ProbeAll(1, func(int) string { return requestID }, func(_ int, offset event.Offset) { absentBefore = offset })
	return absentBefore
}

// ProbeAll is Probe for the indexes below idCount. It takes the lock once for each probeGroupSize IDs, so concurrent callers
// rarely contend, and it overlaps their cache misses. Neither function may call the Index.
func (x *Index) ProbeAll(idCount int, getRequestID func(index int) string, setAbsentBefore func(index int, absentBefore event.Offset)) {
	var group probeGroup
	for start := 0; start < idCount; start += probeGroupSize {
		group.count = min(probeGroupSize, idCount-start)
		x.mutex.RLock()
		// The offset is read first: read last, it could cover a batch inserted during the search.
		indexedOffset := x.getIndexedOffsetLocked()
		for i := range group.count {
			group.requestIDs[i], group.isPossible[i] = getRequestID(start+i), false
			group.hashes[i] = x.computeHashesLocked(group.requestIDs[i])
		}
		x.probeTablesLocked(&group)
		x.probeRunsLocked(&group)
		x.mutex.RUnlock()
		for i := range group.count {
			if group.isPossible[i] {
				setAbsentBefore(start+i, 0)
			} else {
				setAbsentBefore(start+i, indexedOffset)
			}
		}
	}
}

// probeGroup holds count request IDs. isPossible is true for those that the index may have.
type probeGroup struct {
	count      int
	requestIDs [probeGroupSize]string
	hashes     [probeGroupSize]hashPair
	isPossible [probeGroupSize]bool
	candidates [probeGroupSize]filterCandidate
}

func (x *Index) probeTablesLocked(group *probeGroup) {
	var buffer [1]event.Offset
	for _, current := range x.tables {
		for _, hashes := range group.hashes[:group.count] {
			current.prefetchCluster(hashes.local)
		}
		for i, hashes := range group.hashes[:group.count] {
			if len(current.appendOffsets(buffer[:0], hashes.local)) > 0 {
				group.isPossible[i] = true
			}
		}
	}
}

func (x *Index) probeRunsLocked(group *probeGroup) {
	for _, current := range x.runs {
		for _, passed := range group.applyFilter(current, false) {
			if current.bounds.mayContain(getBytes(group.requestIDs[passed.index])) {
				group.isPossible[passed.index] = true
			}
		}
	}
	for runIndex := range x.archived.runs {
		if summary := x.archived.summaries[runIndex]; summary != nil {
			group.applyFilter(summary, true) // It loads what the loop below reads.
		}
		for i := range group.count {
			if x.archived.mayContainLocked(runIndex, getBytes(group.requestIDs[i]), group.hashes[i].archived) {
				group.isPossible[i] = true
			}
		}
	}
}

// applyFilter returns the request IDs that belong to the shard of source and pass its filter.
func (g *probeGroup) applyFilter(source *run, isArchived bool) []filterCandidate {
	candidates := g.candidates[:0]
	for i, hashes := range g.hashes[:g.count] {
		hash := hashes.local
		if isArchived {
			hash = hashes.archived
		}
		if local, isMember := source.shard.localizeHash(hash); isMember {
			candidates = append(candidates, source.filter.newCandidate(local, i))
		}
	}
	return source.filter.selectCandidates(candidates)
}
