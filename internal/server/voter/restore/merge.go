package restore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
)

var errFork = errors.New("the copies fork")

// merger combines copies of a log into one checksum chain, a batch at a time.
type merger struct {
	// sources agree with the merged log so far.
	sources []*source
	// logPosition is the end of the merged log, and holders had that batch.
	logPosition event.LogPosition
	holders     branch
	// provenIndex is an index through which the merged log is proven committed.
	provenIndex event.Index
	// discarded lists the copies, or their ends, that lost against another branch.
	discarded []DiscardedBranch
}

// DiscardedBranch is the part of a copy that differs from the restored log.
type DiscardedBranch struct {
	Source      string       `json:"source"`
	StartOffset event.Offset `json:"start_offset"`
	EndOffset   event.Offset `json:"end_offset"`
}

// branch is the sources that have the same batch at some index.
type branch []*source

func (b branch) getLast() (last event.LogPosition) {
	for _, current := range b {
		if last.IsBehind(current.last) {
			last = current.last
		}
	}
	return last
}

func (b branch) isPreferred() bool {
	return slices.ContainsFunc(b, func(s *source) bool { return s.isPreferred })
}

// findIntactObject returns the object with the branch's next batch, or the zero Reference.
func (b branch) findIntactObject() archive.Reference {
	for _, current := range b {
		if current.survivor == nil && current.object.Damage == nil {
			return current.object.Reference
		}
	}
	return archive.Reference{}
}

func (b branch) reportsCommit(index event.Index) bool {
	return slices.ContainsFunc(b, func(s *source) bool { return s.commitIndex >= index })
}

// isQuorum reports whether the voters that hold a batch of term make it committed. A majority does so
// only if its voters stored the batch during that term: a batch that was copied in a later term can
// still be replaced (figure 8 of the Raft paper), unless every voter has it.
func (b branch) isQuorum(term event.Term) bool {
	var names, namesInTerm []string
	voterCount := 0
	for _, current := range b {
		if voter := current.survivor; voter != nil && voter.VoterCount > 0 {
			voterCount = max(voterCount, voter.VoterCount)
			if !slices.Contains(names, voter.Name) {
				names = append(names, voter.Name)
			}
			if voter.Term == term && !slices.Contains(namesInTerm, voter.Name) {
				namesInTerm = append(namesInTerm, voter.Name)
			}
		}
	}
	return voterCount > 0 && (len(names) == voterCount || 2*len(namesInTerm) > voterCount)
}

// peekBatch returns the batch that extends the merged log and the sources that have it, or nil if none does.
func (m *merger) peekBatch() (event.Batch, branch, error) {
	var branches []branch
	var detached branch
	for _, current := range m.sources {
		if err := current.skipThrough(m.logPosition.Index); err != nil {
			return nil, nil, err
		}
		if current.head == nil || current.head.Index() > m.logPosition.Index+1 {
			continue
		}
		i := slices.IndexFunc(branches, func(b branch) bool { return b[0].head.Checksum() == current.head.Checksum() })
		switch {
		case !current.head.Follows(m.logPosition):
			detached = append(detached, current)
		case i >= 0:
			branches[i] = append(branches[i], current)
		default:
			branches = append(branches, branch{current})
		}
	}
	if len(detached) > 0 {
		// These sources left the merged log where they have no batches, so their branch cannot be built.
		if detached.isPreferred() {
			return nil, nil, fmt.Errorf("%s forks from %s before offset %d, and no copy has the start of that fork; add one that does, or change --prefer",
				detached[0].name, m.holders[0].name, m.logPosition.EndOffset)
		}
		if !m.holders.isPreferred() && (detached.reportsCommit(m.logPosition.Index) || m.provenIndex < m.logPosition.Index) {
			return nil, nil, newForkError(fmt.Sprint("before offset ", m.logPosition.EndOffset), m.holders, detached)
		}
		m.discardBranch(detached)
	}
	if len(branches) == 0 {
		return nil, nil, nil
	}
	selected, err := m.selectBranch(branches)
	if err != nil {
		return nil, nil, err
	}
	return selected[0].head, selected, nil
}

// selectBranch discards all other branches. It never chooses between two that may hold acknowledged events.
func (m *merger) selectBranch(branches []branch) (branch, error) {
	if len(branches) == 1 {
		return branches[0], nil
	}
	filter := func(isKept func(branch) bool) []branch {
		return slices.DeleteFunc(slices.Clone(branches), func(b branch) bool { return !isKept(b) })
	}
	slices.SortStableFunc(branches, func(a, b branch) int {
		return cmp.Or(cmp.Compare(b.getLast().Term, a.getLast().Term), cmp.Compare(b.getLast().Index, a.getLast().Index))
	})
	candidates := filter(branch.isPreferred)
	// One leader writes one batch at each index, so two of one term come from a cluster and its copy.
	hasOneLeaderInEachTerm := !slices.ContainsFunc(branches, func(a branch) bool {
		return len(filter(func(b branch) bool { return a[0].head.Term() == b[0].head.Term() })) > 1
	})
	if len(candidates) == 0 && hasOneLeaderInEachTerm {
		candidates = filter(func(b branch) bool { return b.reportsCommit(m.logPosition.Index+1) || b.isQuorum(b[0].head.Term()) })
		hasEvents := func(b branch) bool { return b.getLast().EndOffset > m.logPosition.EndOffset }
		if len(candidates) == 0 && !slices.ContainsFunc(branches[1:], hasEvents) {
			candidates = branches[:1]
		}
	}
	if len(candidates) != 1 {
		return nil, newForkError(fmt.Sprint("at offset ", m.logPosition.EndOffset), branches...)
	}
	for _, other := range branches {
		if other[0] != candidates[0][0] {
			m.discardBranch(other)
		}
	}
	return candidates[0], nil
}

func (m *merger) discardBranch(losers branch) {
	m.discarded = append(m.discarded, losers.listEventsFrom(m.logPosition.EndOffset)...)
	m.sources = slices.DeleteFunc(m.sources, func(s *source) bool { return slices.Contains(losers, s) })
}

// listDiscarded returns Result.DiscardedBranches for a restored log that ends at endOffset.
func (m *merger) listDiscarded(endOffset event.Offset) []DiscardedBranch {
	return slices.Concat(m.discarded, branch(m.sources).listEventsFrom(endOffset))
}

func (b branch) listEventsFrom(offset event.Offset) (discarded []DiscardedBranch) {
	for _, current := range b {
		if current.last.EndOffset > offset {
			discarded = append(discarded, DiscardedBranch{Source: current.name, StartOffset: offset, EndOffset: current.last.EndOffset})
		}
	}
	return discarded
}

// acceptBatch takes the result of peekBatch.
func (m *merger) acceptBatch(batch event.Batch, holders branch) {
	m.logPosition, m.holders, m.provenIndex = batch.LogPosition(), holders, max(m.provenIndex, batch.CommitIndex())
	if holders.reportsCommit(batch.Index()) || holders.isQuorum(batch.Term()) {
		m.provenIndex = batch.Index()
	}
	for _, current := range m.sources {
		if current.survivor != nil {
			current.survivor.ReplaceDamagedBatch(batch)
		}
	}
}

func describeChoice(last event.LogPosition, flag string) string {
	return fmt.Sprintf("\n  %s, ends at offset %d: %s", last.Timestamp.Time().Format(time.RFC3339), last.EndOffset, flag)
}

func newForkError(position string, branches ...branch) error {
	var choices string
	for _, current := range branches {
		flag := "--prefer " + current[0].name
		for _, other := range current[1:] {
			flag += fmt.Sprintf(" (or %s)", other.name)
		}
		choices += describeChoice(current.getLast(), fmt.Sprintf("%s, last written in term %d", flag, current.getLast().Term))
	}
	return fmt.Errorf("%w %s, and each fork may hold acknowledged events; choose one:%s", errFork, position, choices)
}
