package kafkastate

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/servicetest"
)

func TestBatchesAndTheirRetriesUnwrapThroughManyWraps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, next := Store{servicetest.NewState(1)}, Sequence(0)
		for range 100 {
			next += Sequence(rapid.SampledFrom([]int{1, floorStep / 3, floorStep - 1, floorStep}).Draw(t, "advance"))
			retried := max(next-Sequence(rapid.IntRange(0, floorStep).Draw(t, "retry distance")), 0)
			for _, expected := range []Sequence{next, retried} {
				if actual, isFenced, err := store.LocateBatch(t.Context(), 7, 0, expected.Wrap()); actual != expected || isFenced || err != nil {
					t.Fatalf("LocateBatch returned %d, %v and %v, expected %d", actual, isFenced, err, expected)
				}
			}
		}
	})
}

func TestFullNamespaceEvictsTheOldestGroupAndKeepsProducers(t *testing.T) {
	store, ctx := Store{servicetest.NewState(3)}, t.Context()
	if _, _, err := store.LocateBatch(ctx, 7, 1, 0); err != nil {
		t.Fatal(err)
	}
	for index := range 3 {
		absent, _ := store.GetClaim(ctx, fmt.Sprint(index))
		if _, err := store.ReplaceClaim(ctx, absent, "gateway"); err != nil {
			t.Fatal(err)
		}
	}
	oldest, _ := store.GetClaim(ctx, "0")
	if _, isFenced, _ := store.LocateBatch(ctx, 7, 0, 0); !isFenced || oldest.CoordinatorName != "" {
		t.Errorf("the old epoch has isFenced=%v, and the oldest group the claim %+v", isFenced, oldest)
	}
}

func FuzzDecodeProducer(f *testing.F) {
	f.Add(Producer{Epoch: 3, Floor: 9 * floorStep}.encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if decoded, err := decodeProducer(value); err == nil && value != nil && string(decoded.encode()) != string(value) {
			t.Errorf("%x decodes to %+v, which has another encoding", value, decoded)
		}
	})
}
