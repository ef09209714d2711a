package kafkaapi

import (
	"cmp"
	"context"
	"iter"
	"slices"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// resend is an append whose request ID is stored with a different payload. It may still be the same
// records, because clients choose timestamps and partitions anew each time.
type resend struct {
	request      event.Append
	stored       event.Receipt
	storedDigest kafkarecord.Digest
	isEqual      bool
}

func (r *resend) getStoredEnd() event.Offset { return r.stored.Offset + event.Offset(r.stored.Count) }

// compareResends fills in all but their requests. Stored events at nearby offsets share one read.
func (s *server) compareResends(ctx context.Context, resends []*resend) error {
	if len(resends) == 0 {
		return nil
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	callConcurrently(resends, func(current *resend) {
		var err error
		if current.stored, err = s.findRequest(ctx, current.request.RequestID); err != nil {
			fail(err)
		}
	})
	if ctx.Err() == nil {
		callConcurrently(groupByOffset(resends), func(group []*resend) {
			if err := s.compareGroup(ctx, group); err != nil {
				fail(err)
			}
		})
	}
	return context.Cause(ctx)
}

func groupByOffset(resends []*resend) (groups [][]*resend) {
	sorted := slices.SortedFunc(slices.Values(resends), func(a, b *resend) int { return cmp.Compare(a.stored.Offset, b.stored.Offset) })
	for start, end := 0, 1; end <= len(sorted); end++ {
		if end == len(sorted) || sorted[end].stored.Offset > sorted[end-1].getStoredEnd()+maxResendGapEvents {
			groups, start = append(groups, sorted[start:end]), end
		}
	}
	return groups
}

// compareGroup takes resends in the order of their offsets. Those with the same request ID have the same offsets.
func (s *server) compareGroup(ctx context.Context, group []*resend) error {
	remaining := group
	err := s.scanRecords(ctx, s.comparisonMemory, group[0].stored.Offset, group[len(group)-1].getStoredEnd(), event.Filter{}, func(record *event.RecordView) {
		for remaining[0].getStoredEnd() <= record.Offset {
			remaining = remaining[1:]
		}
		for i := 0; i < len(remaining) && remaining[i].stored.Offset <= record.Offset; i++ {
			remaining[i].storedDigest.AddRecord(record)
		}
	})
	for _, current := range group {
		var digest kafkarecord.Digest
		for record, err := range iterateRecords(current.request) {
			if err != nil {
				return err
			}
			digest.AddRecord(record)
		}
		current.isEqual = digest == current.storedDigest
	}
	return err
}

// iterateRecords yields the records of request as a read of the log would.
func iterateRecords(request event.Append) iter.Seq2[*event.RecordView, error] {
	batch := event.BuildBatch(event.LogPosition{}, 1, 0, 0, []event.Append{request})
	return service.Page{Batches: []event.Batch{batch}, NextOffset: batch.EndOffset()}.IterateViews()
}
