package kafkaapi

import (
	"slices"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// checkVersionedBatch refuses a batch with expected versions if a version conflict could fail records that are stored.
// A response has one error code for the whole batch. The batch's appends must be valid.
func (p *pendingBatch) checkVersionedBatch() error {
	var reason string
	switch {
	case p.omitsAnswer || !slices.ContainsFunc(p.appends, func(current event.Append) bool { return current.HasVersions() }):
		return nil
	case !p.run.IsIdempotent():
		// A retry would conflict with its own first attempt. Request IDs do not suffice, because it may join a batch with newer records.
		reason = "need an idempotent producer; set enable.idempotence=true"
	case len(p.appends) > 1:
		// The appends before a conflict would be stored.
		reason = "cannot share a batch if one has the header " + kafkarecord.RequestIDHeader + "; omit that header, or wait for each record's result before sending the next"
	case p.quirks.has(quirkRebuildsRetries) && !p.plan.IsSplit:
		// A retry may have another sequence.
		reason = "need the header " + kafkarecord.RequestIDHeader + " from a library without a software name, such as kafkajs; set it, and send one record at a time"
	default:
		return nil
	}
	return problem.Errorf(problem.InvalidRequest, "records with the header %s %s", kafkarecord.ExpectedVersionHeader, reason)
}
