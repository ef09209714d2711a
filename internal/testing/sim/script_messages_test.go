package sim

import (
	"slices"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// anyVoter matches every sender or receiver.
var anyVoter *voter

// messageFilter collects matching Raft messages. A held message is lost unless it is delivered.
type messageFilter struct {
	matches   func(envelope) bool
	isCopying bool
	isStopped bool
	collected []envelope
}

func (s *script) filterMessage(sent envelope) (isIntercepted bool) {
	if s.network.isCut[sent.sender.index][sent.receiver.index] || sent.Kind == raft.KindPreVote && !s.mayCampaign(sent.sender) {
		return true
	}
	for _, filter := range s.filters {
		if !filter.isStopped && filter.matches(sent) {
			filter.collected = append(filter.collected, sent)
			return !filter.isCopying
		}
	}
	return false
}

func (s *script) holdMatching(matches func(envelope) bool) *messageFilter {
	filter := &messageFilter{matches: matches}
	s.filters = append(s.filters, filter)
	return filter
}

func (s *script) holdMessages(kind raft.MessageKind, sender *voter, receivers ...*voter) *messageFilter {
	return s.holdMatching(func(sent envelope) bool {
		return sent.Kind == kind && (sender == anyVoter || sender == sent.sender) && (receivers[0] == anyVoter || slices.Contains(receivers, sent.receiver))
	})
}

// copyMessages lets the messages pass, and keeps them for a second delivery.
func (s *script) copyMessages(kind raft.MessageKind, sender *voter) *messageFilter {
	filter := s.holdMessages(kind, sender, anyVoter)
	filter.isCopying = true
	return filter
}

func (f *messageFilter) stopCollecting() { f.isStopped = true }

// deliverMessages delivers at once and across cuts, since the messages were already in flight.
func (s *script) deliverMessages(filter *messageFilter) {
	s.t.Helper()
	s.expectTrue(len(filter.collected) > 0, "the filter matched a message")
	filter.stopCollecting()
	for _, sent := range filter.collected {
		sent.receiver.executeAction(func() { sent.receiver.receiveMessage(sent) })
	}
}
