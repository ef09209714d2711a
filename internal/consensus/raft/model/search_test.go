package model

import (
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// maxStateCount ends a search whose bounds would exhaust the memory.
const maxStateCount = 10_000_000

// hashState identifies a state by 64 bits. Among maxStateCount states, a collision has a probability of 3 in a million.
func hashState(s *state) uint64 {
	return xxh3.Hash((*[unsafe.Sizeof(state{})]byte)(unsafe.Pointer(s))[:])
}

type searchResult struct {
	stateCount, depth int
	// hasRecoveryAndProgress is true if some state has a completed fence, and a commit or a leader after term 1.
	hasRecoveryAndProgress bool
	// counterexample is empty if no reachable state violates an invariant.
	counterexample string
}

// searchStates is a breadth-first search, so a counterexample is a shortest one.
func (m *model) searchStates() (result searchResult) {
	initial := m.buildInitialState()
	parentHashes := map[uint64]uint64{hashState(&initial): 0}
	var parentHash, violatingHash uint64
	var frontier, nextFrontier []state
	successors := &expander{model: m, visit: func(next *state, _ step) {
		hash := hashState(next)
		if _, isVisited := parentHashes[hash]; hash == parentHash || isVisited {
			return
		}
		parentHashes[hash], nextFrontier = parentHash, append(nextFrontier, *next)
		result.hasRecoveryAndProgress = result.hasRecoveryAndProgress || next.fenced != vector{} && (next.commitTerm != 0 || next.electedTerms>>2 != 0)
		if next.violation != 0 {
			violatingHash = hash
		}
	}}
	for frontier = []state{initial}; len(frontier) > 0 && violatingHash == 0; frontier, nextFrontier = nextFrontier, frontier[:0] {
		result.depth++
		for index := 0; index < len(frontier) && violatingHash == 0 && len(parentHashes) < maxStateCount; index++ {
			parentHash = hashState(&frontier[index])
			successors.expandState(&frontier[index])
		}
	}
	if result.stateCount = len(parentHashes); violatingHash != 0 {
		result.counterexample = m.describePath(parentHashes, violatingHash)
	}
	return result
}

// describePath replays the steps from the initial state to the one with lastHash.
func (m *model) describePath(parentHashes map[uint64]uint64, lastHash uint64) string {
	var hashes []uint64
	for hash := lastHash; parentHashes[hash] != 0; hash = parentHashes[hash] {
		hashes = append(hashes, hash)
	}
	var description strings.Builder
	current := m.buildInitialState()
	for _, hash := range slices.Backward(hashes) {
		previous, taken := current, step{}
		successors := &expander{model: m, visit: func(next *state, candidate step) {
			if hashState(next) == hash {
				current, taken = *next, candidate
			}
		}}
		successors.expandState(&previous)
		fmt.Fprintf(&description, "  %s\n", taken)
	}
	return fmt.Sprintf("%s, after these steps:\n%s", current.violation, &description)
}
