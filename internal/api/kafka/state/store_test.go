package kafkastate

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestBatchesAndTheirRetriesUnwrapThroughManyWraps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, next := Store{State: servicetest.NewState(1)}, Sequence(0)
		for range 100 {
			next += Sequence(rapid.SampledFrom([]int{1, floorStep / 3, floorStep - 1, floorStep}).Draw(t, "advance"))
			retried := max(next-Sequence(rapid.IntRange(0, floorStep).Draw(t, "retry distance")), 0)
			for _, expected := range []Sequence{next, retried} {
				if actual, err := store.LocateBatch(t.Context(), ProducerKey{ID: 7}, BatchHeader{First: Sequence(expected.Wrap())}); actual.First != expected || actual.IsFenced || err != nil {
					t.Fatalf("LocateBatch returned %+v and %v, expected %d", actual, err, expected)
				}
			}
		}
	})
}

func TestFullNamespaceEvictsTheOldestGroupAndKeepsProducers(t *testing.T) {
	store, ctx := Store{State: servicetest.NewState(3), GetFeatureLevel: servicetest.GetMaxFeatureLevel}, t.Context()
	if _, err := store.LocateBatch(ctx, ProducerKey{ID: 7}, BatchHeader{Epoch: 1}); err != nil {
		t.Fatal(err)
	}
	for index := range 3 {
		absent, _ := store.GetClaim(ctx, fmt.Sprint(index))
		if _, err := store.ReplaceClaim(ctx, absent, "gateway", time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	oldest, _ := store.GetClaim(ctx, "0")
	if located, _ := store.LocateBatch(ctx, ProducerKey{ID: 7}, BatchHeader{}); !located.IsFenced || oldest.CoordinatorName != "" {
		t.Errorf("the old epoch has isFenced=%v, and the oldest group the claim %+v", located.IsFenced, oldest)
	}
}

func TestEvictionKeepsTheFloorOfAnOldProducer(t *testing.T) {
	store := Store{State: servicetest.NewState(retainedProducerCount + 1)}
	requireSequence := func(producerID int64, epoch int16, expected Sequence) {
		if actual, err := store.LocateBatch(t.Context(), ProducerKey{ID: producerID}, BatchHeader{Epoch: epoch, First: Sequence(expected.Wrap())}); actual.First != expected || err != nil {
			t.Fatalf("producer %d got sequence %d and error %v, expected %d", producerID, actual.First, err, expected)
		}
	}
	for sequence := Sequence(0); sequence <= sequenceModulus; sequence += floorStep {
		requireSequence(0, 0, sequence)
	}
	for producerID := range int64(retainedProducerCount + 2) {
		requireSequence(1+producerID, 1, 0)
	}
	requireSequence(0, 0, sequenceModulus+1)
}

func TestEntriesHaveTheReleasedFormat(t *testing.T) {
	claim, producer := encodeClaim(GroupClaim{CoordinatorName: "g"}), Producer{Epoch: 3, Floor: floorStep}.encode()
	if string(claim) != "\x01\x01g" || string(producer) != "\x01\x03\x80\x80\x80\x80\x02" {
		t.Errorf("the claim is %x and the producer %x", claim, producer)
	}
	claim[0], producer[0] = extendedClaimVersion+1, extendedProducerVersion+1
	_, claimError := decodeClaim(service.StateEntry{Value: claim})
	if _, producerError := decodeProducer(producer); claimError == nil || producerError == nil {
		t.Errorf("an unknown version gives the errors %v and %v", claimError, producerError)
	}
}

func TestExtendedProducerEntryNeedsFeatureLevel3(t *testing.T) {
	for level, expected := range map[wire.FeatureLevel]string{wire.FeatureLevel2: "\x01\x01\x00", wire.FeatureLevel3: "\x02\x01\x00\x41\x80\x01"} {
		store := Store{State: servicetest.NewState(1), GetFeatureLevel: func() wire.FeatureLevel { return level }}
		_, locateError := store.LocateBatch(t.Context(), ProducerKey{ID: 7}, BatchHeader{Epoch: 1, RecordCount: 65})
		recordError := store.RecordReuse(t.Context(), ProducerKey{ID: 7}, 1, 65)
		if entry, _ := store.getEntry(t.Context(), producerPrefix+"7"); string(entry.Value) != expected || locateError != nil || recordError != nil {
			t.Errorf("at level %d the entry is %x and the errors are %v and %v, expected %x", level, entry.Value, locateError, recordError, expected)
		}
	}
}

func TestRejoinTimeoutOfClaimNeedsFeatureLevel3(t *testing.T) {
	for level, expected := range map[wire.FeatureLevel]string{wire.FeatureLevel2: "\x01\x01g", wire.FeatureLevel3: "\x02\x01g\xe8\x07"} {
		store := Store{State: servicetest.NewState(1), GetFeatureLevel: func() wire.FeatureLevel { return level }}
		absent, _ := store.GetClaim(t.Context(), "billing")
		written, err := store.ReplaceClaim(t.Context(), absent, "g", time.Second)
		stored, _ := store.GetClaim(t.Context(), "billing")
		if entry, _ := store.getEntry(t.Context(), groupPrefix+"billing"); string(entry.Value) != expected || stored != written || err != nil {
			t.Errorf("at level %d the claim %+v is stored as %x and read as %+v, with the error %v; expected %x", level, written, entry.Value, stored, err, expected)
		}
	}
}

func FuzzDecodeClaim(f *testing.F) {
	f.Add(encodeClaim(GroupClaim{CoordinatorName: "gateway-1"}))
	f.Add(encodeClaim(GroupClaim{CoordinatorName: "gateway-1", RejoinTimeout: time.Minute}))
	f.Fuzz(func(t *testing.T, value []byte) {
		if claim, err := decodeClaim(service.StateEntry{Value: value}); err == nil && value != nil && string(encodeClaim(claim)) != string(value) {
			t.Errorf("%x decodes to %+v, which has another encoding", value, claim)
		}
	})
}

func FuzzDecodeProducer(f *testing.F) {
	f.Add(Producer{Epoch: 3, Floor: 9 * floorStep}.encode())
	f.Add(Producer{ReusedEnd: 5, MaxRecordCount: 128}.encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if decoded, err := decodeProducer(value); err == nil && value != nil && string(decoded.encode()) != string(value) {
			t.Errorf("%x decodes to %+v, which has another encoding", value, decoded)
		}
	})
}
