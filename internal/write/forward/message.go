package forward

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/write/block"
)

// Kind selects what an Operation asks of the leader. Its values are part of the wire format.
type Kind uint8

// The kinds of operation.
const (
	KindAppend Kind = iota + 1
	KindFindRequest
	KindConfirmCommit
	// KindState is a call of package logstate. It is idempotent, and so is resent like a query.
	KindState
	// KindFindRequestAt is KindFindRequest with an ExpectedOffset. It needs wire version 3.
	KindFindRequestAt
)

// Operation is work that only the leader can do.
type Operation struct {
	Kind Kind
	// Append is complete for KindAppend. KindFindRequest uses only its RequestID, and KindState its Payload.
	Append event.Append
	// ExpectedOffset is used only by KindFindRequestAt.
	ExpectedOffset event.Offset
}

// Outcome is the answer to an Operation.
type Outcome struct {
	// Receipt answers KindAppend and KindFindRequest.
	Receipt event.Receipt
	// Commit answers KindConfirmCommit. LogStart, which comes with it, is the last trimmed batch or nil.
	Commit   event.LogPosition
	LogStart *event.LogPosition
	// Document answers KindState.
	Document string
	// Problem is nil on success.
	Problem *problem.Error
}

// Err returns Problem as an error that is nil on success.
func (o Outcome) Err() error {
	if o.Problem == nil {
		return nil
	}
	return o.Problem
}

// Announcement is a voter's statement of who leads.
type Announcement struct {
	service.Leadership
	// IsBusy is true from a leader that asks for fewer packets; see LoadMeter.
	IsBusy bool
	// IsLeaderSilent is true from a voter that has missed the leader's latest heartbeats.
	IsLeaderSilent bool
}

// TransmissionID identifies one transmission of a query.
type TransmissionID struct {
	// Attempt identifies the call of Forwarder.Submit.
	Attempt uint64
	// Number counts that attempt's copies from 1.
	Number uint32
}

// Request is one copy of a query, which is any operation but an append.
type Request struct {
	ID TransmissionID
	Operation
	// Timeout is the time that the receiver has to answer.
	Timeout time.Duration
	// IsIndirect asks the receiver to pass the operation to Forwarder.SubmitForPeer.
	IsIndirect bool
}

// Reply answers the Request with the same ID.
type Reply struct {
	ID TransmissionID
	Outcome
}

// BlockSend is a block with its destination. The driver sets its SendTime.
type BlockSend struct {
	// Voter is empty for the relay.
	Voter string
	Block block.Block
}

// Send is a Request with its destination.
type Send struct {
	Voter   string
	Request Request
}

// Result ends the attempt that was submitted with Token. Its code is never problem.NotLeader,
// except after Forwarder.SubmitForPeer.
type Result[Token any] struct {
	Token Token
	Outcome
}

// Effects is the work that inputs left for the driver.
type Effects[Token any] struct {
	// Blocks and Sends are each transmitted in order.
	Blocks []BlockSend
	Sends  []Send
	// Pings name voters to ask for an announcement.
	Pings []string
	// ArePingsUrgent asks those voters to announce a new leader to this member before the others.
	ArePingsUrgent bool
	// Redials name voters whose connections made no progress. The Forwarder already regards them
	// as disconnected. The driver aborts each connection, and calls Connect once it has a new one.
	Redials []string
	Results []Result[Token]
	// PeerReplies answer the blocks of other members.
	PeerReplies PeerReplies

	// PingsRelay asks for a ping that carries the current time.
	PingsRelay bool
	// ClosesRelay asks the driver to close the connection to the relay, which the Forwarder already
	// regards as disconnected.
	ClosesRelay bool

	// entries holds the entries of all Blocks.
	entries []block.Entry
}

// Reset keeps the memory of the slices, but nothing that they refer to.
func (e *Effects[Token]) Reset() {
	*e = Effects[Token]{
		Blocks: resetSlice(e.Blocks), Sends: resetSlice(e.Sends), Results: resetSlice(e.Results), entries: resetSlice(e.entries),
		PeerReplies: PeerReplies{runs: resetSlice(e.PeerReplies.runs), reply: block.Reply{Runs: resetSlice(e.PeerReplies.reply.Runs)}},
	}
}

// resetSlice drops the memory of a backlog.
func resetSlice[Element any](elements []Element) []Element {
	if cap(elements) > maxRetainedEffectCount {
		return nil
	}
	clear(elements)
	return elements[:0]
}
