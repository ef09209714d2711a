package nativeapi

import "github.com/quorlog/quorlog/internal/base/service/chain"

// recordChainGap must follow each refusal of an append that the backend has not seen, unless all later ones are refused too.
func (c *connection) recordChainGap(position chain.Position) {
	if position.IsZero() {
		return
	}
	if c.chainGaps == nil {
		c.chainGaps = &chain.Table[*chain.Gap]{RetainedCount: retainedChainGapCount}
	}
	gap := c.chainGaps.Get(position.ChainID)
	if gap == nil {
		gap = new(chain.Gap)
		c.chainGaps.Set(position.ChainID, gap)
	}
	gap.RecordRefusal(position)
}

func (c *connection) checkChainGap(position chain.Position) error {
	if c.chainGaps != nil {
		if gap := c.chainGaps.Get(position.ChainID); gap != nil && !gap.AdmitPosition(position) {
			return chain.ErrPredecessorRefused
		}
	}
	return nil
}
