package sequencing

import (
	"bytes"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

func TestFramedLookupProvesAbsenceAndMarksOnlyEqualDuplicates(t *testing.T) {
	const duplicateIndex, absentIndex = 7, 9
	for _, isEqual := range []bool{true, false} {
		t.Run(strconv.FormatBool(isEqual), func(t *testing.T) {
			pipeline, err := New(Config{FS: vfs.OS, IndexDirectory: t.TempDir(), DigestBytes: 1 << 10})
			requireNoError(t, err)
			defer pipeline.index.Close()
			var received block.Block
			encoded := newBlockTemplate(loadgen.GenerateEventData(32, 522), true).encoded
			requireNoError(t, new(block.Decoder).Decode(encoded, &received))
			original := received.Entries[duplicateIndex].Append
			if !isEqual {
				original.Payload = received.Entries[0].Append.Payload
			}
			requireNoError(t, pipeline.index.Insert(event.BuildBatch(event.LogPosition{}, 1, 0, 0, []event.Append{original})))
			pipeline.index.RecordCommitted(original.RequestID, dedup.Original{EventCount: 1, ContentDigest: dedup.ComputeDigest(original.Payload)})

			draft := event.UnencodedBatch{FindPartitionCount: func(string) int { return 1 }}
			var requests []sequencer.Request
			for _, entry := range received.Entries {
				requests = append(requests, sequencer.Request{Append: entry.Append, ContentDigest: dedup.ComputeDigest(entry.Append.Payload), AbsentBefore: 1})
				draft.Appends = append(draft.Appends, entry.Append)
			}
			requests[duplicateIndex].AbsentBefore, requests[absentIndex].AbsentBefore = 0, 0
			// The fake clock keeps framedLookupTimeout from passing on a slow machine.
			synctest.Test(t, func(*testing.T) { pipeline.resolveFramedRequests(requests) })
			if requests[duplicateIndex].AbsentBefore != 0 || requests[absentIndex].AbsentBefore != 1 {
				t.Errorf("AbsentBefore is %d for the stored ID and %d for the new one, expected 0 and 1", requests[duplicateIndex].AbsentBefore, requests[absentIndex].AbsentBefore)
			}
			draft.Appends = slices.Delete(draft.Appends, duplicateIndex, duplicateIndex+1)
			if endOfFrame := encoded[len(encoded)-2000:]; bytes.HasSuffix(draft.Encode(event.CodecZstd), endOfFrame) != isEqual {
				t.Errorf("the batch must keep the frame only if isEqual (%t)", isEqual)
			}
		})
	}
}
