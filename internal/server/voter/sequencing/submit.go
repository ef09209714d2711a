package sequencing

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/write/condition"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// PrepareBlock digests the requests of one block, and probes the index for them. submit passes them to the sequencing goroutine.
// It retains and modifies requests, and blocks only in resolveFramedRequests. Their replies are problem.NotLeader unless the voter leads.
func (p *Pipeline) PrepareBlock(requests []sequencer.Request) (submit func()) {
	// Only a leader is certain to know the feature level and the refusal, so leadership is read first.
	isLeader := p.inbox.isLeader()
	if refusal := p.findRefusal(isLeader, requests); refusal != nil {
		return func() { p.refuseRequests(isLeader, requests, refusal) }
	}
	if p.config.GetFeatureLevel() < wire.FeatureLevel2 {
		requests = p.removeTopicsAndWriters(isLeader, requests)
	}
	var view *logstate.ConditionView
	if p.config.State != nil {
		view = p.config.State.GetConditionView()
	}
	for i := range requests {
		requests[i].ContentDigest = dedup.ComputeDigest(requests[i].Append.Payload)
		requests[i].Exemption = condition.FindExemption(&requests[i].Append, view)
	}
	p.index.ProbeAll(len(requests), func(i int) string { return requests[i].Append.RequestID },
		func(i int, absentBefore event.Offset) { requests[i].AbsentBefore = absentBefore })
	p.resolveFramedRequests(requests)
	return func() {
		if !p.inbox.addBlock(requests) {
			p.refuseRequests(false, requests, sequencer.ErrNotLeader)
		}
	}
}

// findRefusal precedes all work for the single requests, so that a refusal is cheap.
func (p *Pipeline) findRefusal(isLeader bool, requests []sequencer.Request) error {
	// The driver answers an append of a chain, after the acknowledgements of the ended term.
	if !isLeader && !slices.ContainsFunc(requests, func(request sequencer.Request) bool { return !request.ChainPosition.IsZero() }) {
		return sequencer.ErrNotLeader
	}
	if p.inbox.blocks.isFull() {
		return sequencer.ErrQueueFull
	}
	if p.config.GetAppendRefusal != nil {
		return p.config.GetAppendRefusal()
	}
	return nil
}

// refuseRequests answers with refusal only on the leader, because another voter may know less.
func (p *Pipeline) refuseRequests(isLeader bool, requests []sequencer.Request, refusal error) {
	if !isLeader {
		refusal = sequencer.ErrNotLeader
	}
	for i := range requests {
		if position := requests[i].ChainPosition; isLeader && !position.IsZero() {
			p.inbox.addRefusedPosition(position)
		}
	}
	sequencer.RefuseRequests(requests, refusal).Deliver(clock.Now())
}

// removeTopicsAndWriters refuses the requests with a topic, and returns the others without writers. In a log of
// level 1, a member of v0.1.0 would serve such events without them, and would not register their topics.
func (p *Pipeline) removeTopicsAndWriters(isLeader bool, requests []sequencer.Request) (accepted []sequencer.Request) {
	for i, request := range requests {
		if request.Append.HasTopic() {
			p.refuseRequests(isLeader, requests[i:i+1], event.ErrTopicsUnsupported)
		} else {
			request.Append.Writer = ""
			accepted = append(accepted, request)
		}
	}
	return accepted
}
