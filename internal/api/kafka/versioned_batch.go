package kafkaapi

import (
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// errSharedVersionedBatch lacks the code of a version conflict, because an earlier attempt of any of the records may be stored, now or later.
// Its code is the only one that states no outcome and that clients do not retry. A retry would be the same batch.
var errSharedVersionedBatch = fmt.Errorf("records with the header %s cannot share a batch, and an earlier attempt of each may be stored; "+
	"send each again with its request ID, and wait for its result before sending the next: %w", kafkarecord.ExpectedVersionHeader, kerr.UnknownServerError)

// checkVersionedBatch refuses a batch with expected versions if a version conflict could fail records that are stored.
// A response has one error code for the whole batch. The batch's appends must be valid.
func (p *pendingBatch) checkVersionedBatch() error {
	var reason string
	switch {
	case p.omitsAnswer || !slices.ContainsFunc(p.appends, func(current event.Append) bool { return current.HasVersions() }):
		return nil
	case !p.run.IsIdempotent():
		// A retry of a stored record may join a batch with newer records, and would be refused.
		reason = "need an idempotent producer; set enable.idempotence=true"
	case !p.plan.IsSplit:
		// A client resends a stored batch in a new epoch once another record has timed out, and kafkajs under other sequences.
		reason = "need the header " + kafkarecord.RequestIDHeader + "; set it, and wait for each record's result before sending the next"
	case len(p.appends) > 1:
		// The appends before a conflict would be stored.
		return errSharedVersionedBatch
	default:
		return nil
	}
	return problem.Errorf(problem.InvalidRequest, "records with the header %s %s", kafkarecord.ExpectedVersionHeader, reason)
}
