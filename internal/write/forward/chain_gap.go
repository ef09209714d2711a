package forward

// chainGap spans the appends of a chain that this member has refused without sending them. The leader
// does not know of those refusals, and would hold the later appends until their deadlines. They would
// fill their sender's window, behind which the resent appends wait.
type chainGap struct {
	// sequence is the first such append, and endSequence follows the last. The gap is empty unless sequence < endSequence.
	sequence, endSequence uint64
}

// recordChainGap takes an append that is refused before its first copy, or one that fails although it WaitsForCapacity.
func (f *Forwarder[Token]) recordChainGap(a *attempt[Token]) {
	// Another member's appends may have taken another route since.
	if position := a.entry.ChainPosition; !position.IsZero() && !a.isForPeer {
		gap, exists := f.getChainGap(a)
		if !exists {
			gap = chainGap{sequence: position.Sequence}
		}
		f.chainGaps.Set(position.ChainID, chainGap{sequence: min(gap.sequence, position.Sequence), endSequence: max(gap.endSequence, position.Sequence+1)})
	}
}

// getChainGap omits the predecessors of a that are known to be settled, as through another member.
func (f *Forwarder[Token]) getChainGap(a *attempt[Token]) (gap chainGap, exists bool) {
	position := a.entry.ChainPosition
	if gap = f.chainGaps.Get(position.ChainID); gap.sequence < gap.endSequence {
		f.settledCounts.UpdatePosition(&position)
		gap.sequence = max(gap.sequence, position.SettledCount)
	}
	return gap, gap.sequence < gap.endSequence
}

// admitChainPosition reports whether an append that leaves the queue may be sent, and removes it from its chain's gap.
// The rest of the gap remains, because a client can send new appends before it has received all refusals.
func (f *Forwarder[Token]) admitChainPosition(a *attempt[Token]) bool {
	position := a.entry.ChainPosition
	gap, exists := f.getChainGap(a)
	if exists && position.Sequence == gap.sequence {
		f.chainGaps.Set(position.ChainID, chainGap{sequence: gap.sequence + 1, endSequence: gap.endSequence})
	}
	return !exists || position.Sequence <= gap.sequence
}
