package forward

// chainGap is the first append of a chain that this member has refused without sending it. The leader
// does not know of that refusal, and would hold the later appends until their deadlines. They would
// fill their sender's window, behind which the resent append waits.
type chainGap struct {
	sequence uint64
	exists   bool
}

// recordChainGap takes an append that is refused before its first copy.
func (f *Forwarder[Token]) recordChainGap(a *attempt[Token]) {
	// Another member's appends may have taken another route since.
	if position := a.operation.ChainPosition; !position.IsZero() && !a.isForPeer && a.operation.Origin.Gateway == "" && !f.isBehindChainGap(a) {
		f.chainGaps.Set(position.ChainID, chainGap{sequence: position.Sequence, exists: true})
	}
}

// isBehindChainGap is false once the refused append is known to be settled, as through another member.
func (f *Forwarder[Token]) isBehindChainGap(a *attempt[Token]) bool {
	position := a.operation.ChainPosition
	gap := f.chainGaps.Get(position.ChainID)
	if !gap.exists {
		return false
	}
	f.settledCounts.UpdatePosition(&position)
	return position.SettledCount <= gap.sequence && gap.sequence < position.Sequence
}

// admitChainPosition reports whether an append that leaves the queue may be sent, and closes the gap that it fills.
func (f *Forwarder[Token]) admitChainPosition(a *attempt[Token]) bool {
	if f.isBehindChainGap(a) {
		return false
	}
	position := a.operation.ChainPosition
	if gap := f.chainGaps.Get(position.ChainID); gap.exists && position.Sequence >= gap.sequence {
		f.chainGaps.Set(position.ChainID, chainGap{})
	}
	return true
}
