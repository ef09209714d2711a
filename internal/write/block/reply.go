package block

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Outcome is what a Run states about each of its appends. Its values are part of the wire format.
type Outcome uint8

// The outcomes. Each transmission gets at most one Deferred, and then exactly one of the others.
const (
	// Stored means that this transmission stored the events.
	Stored Outcome = iota
	// Duplicate means that another transmission stored them.
	Duplicate
	// Failed has a Run.Problem. Unless that is problem.OutcomeUnknown, this transmission will never be stored.
	Failed
	// Deferred means that the append waits for a predecessor or a read of old events, and no longer uses credit.
	Deferred
)

// Run is one outcome of the transmissions with Count consecutive IDs. They may span blocks, but have consecutive
// origins, so a relay passes a run on whole, with the first Origin.ID as FirstID.
type Run struct {
	FirstID ID
	Count   int
	Outcome Outcome
	// Offset is that of the first append, for Stored and Duplicate. Each next append follows the previous one's events.
	Offset event.Offset
	// Problem is nil unless Outcome is Failed.
	Problem *problem.Error
	// Tag is zero unless the appends have an origin and NeedsTag is true.
	Tag Tag
}

// Credit is the leader's flow control. Each statement replaces the previous one.
type Credit struct {
	// ByteCount bounds the GetCost of one client's appends that are sent, unanswered and not deferred. A member whose clients are below
	// the bound on average may send one more append of any size. Appends that it passes on use their origin's credit. 0 states nothing.
	ByteCount int
	// Latency is how long an append now takes from its send time to its reply. An append with less time left is not worth sending.
	Latency time.Duration
	// IsCongested is true while ByteCount holds the members below their demand.
	IsCongested bool
}

// Reply answers transmissions of any of a connection's blocks. One without runs only states the credit.
type Reply struct {
	Runs []Run
	// Residence is the time since the leader read the first append of Runs.
	// Transit is that append's Block.GetTransitTime, which omits the time that this reply waits in its receiver.
	Residence, Transit time.Duration
	Credit             Credit
}

// hasTag is a flag on an encoded Outcome.
const hasTag = 1 << 7

// Encode writes:
//
//	residence µs uvarint | transit µs uvarint | credit bytes uvarint | latency µs uvarint | congested bool | run...
//	run  outcome u8 | first ID minus the previous run's end ID uvarint, which wraps | count uvarint |
//	     offset uvarint, or problem and retry delay µs uvarint, or nothing | optional tag 16 bytes
func (r *Reply) Encode(encoder *wire.Encoder) {
	encodeDuration(encoder, r.Residence)
	encodeDuration(encoder, r.Transit)
	encoder.PutUvarint(uint64(r.Credit.ByteCount))
	encodeDuration(encoder, r.Credit.Latency)
	encoder.PutBool(r.Credit.IsCongested)
	var endID ID
	for i := range r.Runs {
		r.Runs[i].encode(encoder, endID)
		endID = r.Runs[i].GetEndID()
	}
}

// GetReceipt returns that of the run's first append, which has eventCount events, or the zero value after a failure.
func (r *Run) GetReceipt(eventCount int) event.Receipt {
	if r.Outcome != Stored && r.Outcome != Duplicate {
		return event.Receipt{}
	}
	return event.Receipt{Offset: r.Offset, Count: eventCount, Duplicate: r.Outcome == Duplicate}
}

// GetEndID returns the ID after the run's last.
func (r *Run) GetEndID() ID { return r.FirstID + ID(r.Count) }

func (r *Run) encode(encoder *wire.Encoder, previousEndID ID) {
	header := uint8(r.Outcome)
	if r.Tag != (Tag{}) {
		header |= hasTag
	}
	encoder.PutUint8(header)
	encoder.PutUvarint(uint64(r.FirstID - previousEndID))
	encoder.PutUvarint(uint64(r.Count))
	switch r.Outcome {
	case Stored, Duplicate:
		encoder.PutUvarint(uint64(r.Offset))
	case Failed:
		r.Problem.Encode(encoder)
		encodeDuration(encoder, r.Problem.RetryDelay)
	case Deferred:
	}
	if header&hasTag != 0 {
		encoder.PutRaw(r.Tag[:])
	}
}

// Decode replaces the reply, and reuses its slices. Nothing aliases encoded.
func (r *Reply) Decode(encoded []byte) error {
	decoder := wire.NewDecoder(encoded)
	r.Residence, r.Transit = decodeDuration(decoder), decodeDuration(decoder)
	r.Credit = Credit{ByteCount: int(min(decoder.ReadUvarint(), maxCreditBytes)), Latency: decodeDuration(decoder), IsCongested: decoder.ReadBool()}
	r.Runs = r.Runs[:0]
	for endID := ID(0); decoder.Len() > 0; endID = r.Runs[len(r.Runs)-1].GetEndID() {
		r.Runs = append(r.Runs, decodeRun(decoder, endID))
	}
	return decoder.Finish()
}

func decodeRun(decoder *wire.Decoder, previousEndID ID) Run {
	header := decoder.ReadUint8()
	run := Run{Outcome: Outcome(header &^ hasTag), FirstID: previousEndID + ID(decoder.ReadUvarint())}
	if run.Count = int(min(decoder.ReadUvarint(), MaxRunCount+1)); run.Count == 0 || run.Count > MaxRunCount {
		decoder.Failf("a run has %d appends, expected 1 to %d", run.Count, MaxRunCount)
	}
	switch run.Outcome {
	case Stored, Duplicate:
		run.Offset = event.Offset(decoder.ReadUvarint())
	case Failed:
		run.Problem = problem.Decode(decoder)
		run.Problem.RetryDelay = decodeDuration(decoder)
	case Deferred:
	default:
		decoder.Failf("unknown outcome %d", run.Outcome)
	}
	if header&hasTag != 0 {
		copy(run.Tag[:], decoder.ReadRaw(len(run.Tag)))
	}
	return run
}

// Sender is the way back to the member that sent a block. Any goroutine may call it, and neither method blocks.
// Replies of different goroutines may overtake each other, so Deferred can follow the final outcome.
type Sender interface {
	// QueueReply must not retain reply or its slices.
	QueueReply(reply *Reply)
	// FlushReplies follows the last of the replies that were decided together.
	FlushReplies()
}
