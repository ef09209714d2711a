package sequencer

// ReportSummaryMatch reports, between DeferLookup and CompleteLookup, that a summary of the archived index matches the ID,
// and that the read of the archive has failed or is late. That proves nothing. It only lets an append continue
// whose sender states that the predecessor was acknowledged, so that an outage stops no producer that was idle.
func (s *Sequencer) ReportSummaryMatch(requestID string) {
	state := s.ids.states.find(requestID, s.ids.states.hashRequestID(requestID))
	state.hasSummaryMatch = true
	for waiter := range state.waiters.IterateElements {
		if waiter.predecessor == state && waiter.followsAcknowledgedAppend() {
			s.routeAttempt(s.unlinkAttempt(waiter))
		}
	}
}

// followsAcknowledgedAppend requires the summary's match besides the sender's statement, which may concern a log that a restore has replaced.
func (a *attempt) followsAcknowledgedAppend() bool {
	isAcknowledged := a.ChainPosition.Sequence > 0 && a.ChainPosition.SettledCount == a.ChainPosition.Sequence
	return isAcknowledged && a.predecessor.hasSummaryMatch && a.predecessor.status == statusUnresolved && !a.predecessor.hasHadAttempt
}
