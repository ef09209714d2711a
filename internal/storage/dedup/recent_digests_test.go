package dedup

import (
	"errors"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
)

const testDigestSlotCount = 100

// newRecordedFixture commits 200 appends with 399 events, so the ring wraps three times.
func newRecordedFixture(t *testing.T, hash HashFunction) *fixture {
	f := newFixture(t, Config{Hash: hash, DigestBytes: testDigestSlotCount * wordsPerDigestSlot * wordBytes})
	t.Cleanup(f.index.Close)
	f.log.appendBatches(20, 10)
	for number := range len(f.log.originals) {
		f.index.RecordCommitted(f.log.formatID(number), f.log.originals[f.log.formatID(number)])
	}
	f.indexWholeLog()
	return f
}

func TestRecentDuplicateReadsNoBatch(t *testing.T) {
	f, errRead := newRecordedFixture(t, SipHash), errors.New("the lookup read a batch")
	readCount := 0
	for requestID, expected := range f.log.originals {
		result, err := f.index.Lookup(requestID, func(event.Offset) (event.Batch, error) { return nil, errRead })
		if errors.Is(err, errRead) && expected.Offset+testDigestSlotCount < f.log.logPosition.EndOffset {
			readCount++
		} else if err != nil || !result.IsFound || result.Original != expected {
			t.Errorf("%s: Lookup = %+v, %v, expected %+v", requestID, result, err, expected)
		}
	}
	if readCount == 0 {
		t.Error("no lookup read a batch, expected that for the overwritten digests")
	}
}

func TestRecentDigestsConfirmNoHashCollision(t *testing.T) {
	newRecordedFixture(t, newWeakHash(1)).requireCompleteIndex(0)
}

func TestRecentDigestConfirmsOnlyItsOwnOffset(t *testing.T) {
	f := newRecordedFixture(t, SipHash)
	requestID := f.log.formatID(len(f.log.originals) - 1)
	if original, isConfirmed := f.index.recentDigests.confirmHit(requestID, f.log.originals[requestID].Offset-testDigestSlotCount); isConfirmed {
		t.Errorf("confirmHit = %+v for an earlier offset of the same slot", original)
	}
}
