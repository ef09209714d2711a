package sequencer

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/write/admission"
	"github.com/quorlog/quorlog/internal/write/block"
)

// BlockReader converts a voter's blocks to requests, whose replies return to the senders as runs. It is safe for concurrent use.
type BlockReader struct {
	Grantor admission.Grantor
	// FindAuthenticator returns nil if gateway has sent no receipt key. That gateway then resends without its relay.
	FindAuthenticator func(gateway string) *block.Authenticator
}

// ReadBlock returns one Request for each entry, without ContentDigest and AbsentBefore. It retains no Entry.
func (r *BlockReader) ReadBlock(now clock.Instant, received *block.Block, sender block.Sender) []Request {
	requests, totalCost := make([]Request, len(received.Entries)), received.GetCost()
	arrival := admission.Departure{ClientBytes: received.InFlightBytes, BacklogBytes: r.Grantor.ObserveArrival(now, totalCost), Transit: received.GetTransitTime(now)}
	var current *section
	for i := range received.Entries {
		entry, request, id := &received.Entries[i], &requests[i], received.FirstID+block.ID(i)
		if i == 0 || !received.Entries[i-1].Origin.Precedes(entry.Origin) {
			current = &section{sender: sender, grantor: &r.Grantor, arrivedAt: now, arrival: arrival}
			if entry.Origin.Gateway != "" {
				current.authenticator, current.originDistance = r.FindAuthenticator(entry.Origin.Gateway), entry.Origin.ID-id
			}
		}
		request.Append, request.ChainPosition, request.Deadline = entry.Append, entry.ChainPosition, received.GetDeadline(entry, now)
		request.Address = Address{Receiver: current, ID: id, Cost: block.GetCost(&entry.Append)}
		if current.authenticator != nil {
			request.Fingerprint = current.authenticator.ComputeFingerprint(entry)
		}
	}
	return requests
}

// section is the Receiver of a block's consecutive appends with one origin. It is immutable.
type section struct {
	sender    block.Sender
	grantor   *admission.Grantor
	arrivedAt clock.Instant
	// arrival has the fields of a departure that are known at the arrival.
	arrival admission.Departure
	// authenticator is nil unless the appends took a relay. originDistance then converts their IDs to the gateway's.
	authenticator  *block.Authenticator
	originDistance block.ID
}

func (s *section) FlushReplies() { s.sender.FlushReplies() }

func (s *section) ReceiveReplies(now clock.Instant, replies Replies, buffers *DeliveryBuffers) {
	reply := &buffers.reply
	reply.Runs, reply.Residence, reply.Transit = reply.Runs[:0], now.Sub(s.arrivedAt), s.arrival.Transit
	cost, hasStored := 0, false
	for len(replies) > 0 {
		run := startRun(&replies[0])
		for run.Count < min(len(replies), block.MaxRunCount) && replies[run.Count].continues(&replies[run.Count-1]) {
			run.Count++
		}
		buffers.fingerprints = buffers.fingerprints[:0]
		for i := range replies[:run.Count] {
			cost, buffers.fingerprints = cost+replies[i].Cost, append(buffers.fingerprints, replies[i].Fingerprint)
		}
		if s.authenticator != nil && run.NeedsTag() {
			run.Tag = s.authenticator.ComputeTag(&run, run.FirstID+s.originDistance, buffers.fingerprints)
		}
		hasStored = hasStored || run.Outcome == block.Stored
		reply.Runs, replies = append(reply.Runs, run), replies[run.Count:]
	}
	// The delay of an append that was deferred says nothing about the queue.
	if cost > 0 {
		departure := s.arrival
		departure.ByteCount, departure.Residence, departure.IsNewlyStored = cost, reply.Residence, hasStored
		s.grantor.ObserveDeparture(now, departure)
	}
	reply.Credit = s.grantor.GetCredit(now)
	s.sender.QueueReply(reply)
}

// DeliveryBuffers is the memory that the receivers of one Replies.Deliver share.
type DeliveryBuffers struct {
	reply        block.Reply
	fingerprints []block.Fingerprint
}

func startRun(first *Reply) block.Run {
	run := block.Run{FirstID: first.ID, Count: 1, Offset: first.Receipt.Offset}
	switch {
	case first.IsDeferred:
		run.Outcome = block.Deferred
	case first.Err != nil:
		run.Outcome, run.Problem = block.Failed, problem.Convert(first.Err, problem.OutcomeUnknown)
	case first.Receipt.Duplicate:
		run.Outcome = block.Duplicate
	}
	return run
}

// continues reports whether r belongs to the run that ends with previous.
func (r *Reply) continues(previous *Reply) bool {
	return r.ID == previous.ID+1 && r.IsDeferred == previous.IsDeferred && r.Receipt.Duplicate == previous.Receipt.Duplicate &&
		r.Receipt.Offset == previous.Receipt.Offset+event.Offset(previous.Receipt.Count) &&
		r.Err == previous.Err //nolint:errorlint // Only the same value has the same text.
}
