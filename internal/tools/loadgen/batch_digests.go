package loadgen

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

// batchDigests maps the hash of a stored batch's bytes to the digest of its events in the final log.
//
// A reader only hashes each whole batch that it receives. It would otherwise decompress the appends of all
// generators, which costs as much as sending its own when twelve of them share a log.
type batchDigests map[uint64]checker.Digest

// receivedBatch is a batch whose events are not yet in the digest of the read at readIndex.
type receivedBatch struct {
	readIndex int
	hash      uint64
}

// recordBatch returns the digest of the events of batch in [from, end), or 0 if completeDigests adds it later.
func (r *reader) recordBatch(batch event.Batch, from, end event.Offset) (digest checker.Digest) {
	if from <= batch.FirstOffset() && batch.EndOffset() <= end {
		r.batches.Add(receivedBatch{readIndex: r.view.Reads.Len(), hash: xxh3.Hash(batch)})
		return 0
	}
	for record, err := range r.decoder.IterateRecords(batch, from, end) {
		if err != nil {
			return 0 // The checker reports an undecodable batch as a wrong digest.
		}
		digest += checker.DigestRecord(&record)
	}
	return digest
}

// completeDigests adds nothing for a batch that differs from the final log, so the checker reports its read.
func (r *reader) completeDigests(digests batchDigests) {
	reads := slices.Collect(r.view.Reads.All())
	for received := range r.batches.All() {
		reads[received.readIndex].Digest += digests[received.hash]
	}
}
