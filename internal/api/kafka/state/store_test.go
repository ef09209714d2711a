package kafkastate

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestBatchesAndTheirRetriesUnwrapThroughManyWraps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, next := NewStore(servicetest.NewState(1), servicetest.GetMaxFeatureLevel), Sequence(0)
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

func createGroup(t *testing.T, store Store, name string) (GroupEntry, error) {
	entry, _ := store.GetGroupEntry(t.Context(), name)
	entry.CoordinatorName, entry.State, entry.ProtocolType, entry.RejoinTimeout = "g", "S", "c", time.Second
	return store.ReplaceGroup(t.Context(), entry, Membership{})
}

func TestFullNamespaceEvictsTheOldestGroupBelowLevel4AndKeepsProducers(t *testing.T) {
	store, ctx := NewStore(servicetest.NewState(3), func() wire.FeatureLevel { return wire.FeatureLevel3 }), t.Context()
	if _, err := store.LocateBatch(ctx, ProducerKey{ID: 7}, BatchHeader{Epoch: 1}); err != nil {
		t.Fatal(err)
	}
	for index := range 3 {
		if _, err := createGroup(t, store, fmt.Sprint(index)); err != nil {
			t.Fatal(err)
		}
	}
	oldest, _ := store.GetGroupEntry(ctx, "0")
	if located, _ := store.LocateBatch(ctx, ProducerKey{ID: 7}, BatchHeader{}); !located.IsFenced || oldest.CoordinatorName != "" {
		t.Errorf("the old epoch has isFenced=%v, and the oldest group the entry %+v", located.IsFenced, oldest)
	}
}

func TestNoProducerEvictsAGroupFromLevel5(t *testing.T) {
	store, ctx := NewStore(servicetest.NewState(2), func() wire.FeatureLevel { return wire.FeatureLevel5 }), t.Context()
	written, err := createGroup(t, store, "billing")
	_, firstError := store.LocateBatch(ctx, ProducerKey{ID: 0}, BatchHeader{Epoch: 1})
	// The first producer's fence is recent, so the full namespace has nothing to evict.
	_, refusal := store.LocateBatch(ctx, ProducerKey{ID: 1}, BatchHeader{Epoch: 1})
	if stored, _ := store.GetGroupEntry(ctx, "billing"); stored != written || errors.Join(err, firstError) != nil || refusal == nil {
		t.Errorf("the group has the entry %+v after the errors %v, %v and %v, expected %+v after only the last", stored, err, firstError, refusal, written)
	}
}

func TestNothingEvictsAGroupFromLevel4(t *testing.T) {
	store, ctx := NewStore(servicetest.NewState(2), func() wire.FeatureLevel { return wire.FeatureLevel4 }), t.Context()
	written, err := createGroup(t, store, "billing")
	for producerID := range int64(2) {
		_, locateError := store.LocateBatch(ctx, ProducerKey{ID: producerID}, BatchHeader{Epoch: 1})
		err = errors.Join(err, locateError)
	}
	_, refusal := createGroup(t, store, "audit")
	if stored, _ := store.GetGroupEntry(ctx, "billing"); stored != written || err != nil || !errors.Is(refusal, problem.TooLarge) {
		t.Errorf("the group has the entry %+v after the errors %v and %v, expected %+v after only the second", stored, err, refusal, written)
	}
}

// listCounter counts the calls of ListState.
type listCounter struct {
	State
	count atomic.Int64
}

func (c *listCounter) ListState(ctx context.Context, prefix string) ([]service.StateEntry, error) {
	c.count.Add(1)
	return c.State.ListState(ctx, prefix)
}

// hang-2100. A fleet that changes its gateway writes more entries than the namespace holds.
func TestOneEvictionMakesRoomForManyProducers(t *testing.T) {
	const capacity, freedCount = retainedProducerCount + 400, 400 / evictionDivisor
	state := &listCounter{State: servicetest.NewState(capacity)}
	store := NewStore(state, func() wire.FeatureLevel { return wire.FeatureLevel4 })
	for producerID := range int64(capacity + freedCount) {
		if _, err := store.LocateBatch(t.Context(), ProducerKey{ID: producerID}, BatchHeader{First: 1, ClosesEarlierSequences: true}); err != nil {
			t.Fatal(err)
		}
	}
	if listCount := state.count.Load(); listCount != 1 {
		t.Errorf("%d writes to the full namespace needed %d lists, expected 1", freedCount, listCount)
	}
	for producerID, expected := range map[int64]bool{freedCount - 1: false, freedCount: true} {
		if located, _ := store.LocateBatch(t.Context(), ProducerKey{ID: producerID}, BatchHeader{}); located.IsFenced != expected {
			t.Errorf("producer %d has isFenced=%t, expected %t", producerID, located.IsFenced, expected)
		}
	}
}

func TestEvictionKeepsTheFloorOfAnOldProducer(t *testing.T) {
	store := NewStore(servicetest.NewState(retainedProducerCount+1), func() wire.FeatureLevel { return wire.FeatureLevel4 })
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
	claim, producer := GroupEntry{CoordinatorName: "g"}.encode(), Producer{Epoch: 3, Floor: floorStep}.encode()
	if string(claim) != "\x01\x01g" || string(producer) != "\x01\x03\x80\x80\x80\x80\x02" {
		t.Errorf("the claim is %x and the producer %x", claim, producer)
	}
	claim[0], producer[0] = membershipGroupVersion+1, timedProducerVersion+1
	_, claimError := decodeGroupEntry(service.StateEntry{Value: claim})
	if _, producerError := decodeProducer(producer); claimError == nil || producerError == nil {
		t.Errorf("an unknown version gives the errors %v and %v", claimError, producerError)
	}
}

func TestExtendedProducerEntryNeedsFeatureLevel3(t *testing.T) {
	for level, expected := range map[wire.FeatureLevel]string{wire.FeatureLevel2: "\x01\x01\x00", wire.FeatureLevel3: "\x02\x01\x00\x41\x80\x01"} {
		store := NewStore(servicetest.NewState(1), func() wire.FeatureLevel { return level })
		_, locateError := store.LocateBatch(t.Context(), ProducerKey{ID: 7}, BatchHeader{Epoch: 1, RecordCount: 65})
		recordError := store.RecordReuse(t.Context(), ProducerKey{ID: 7}, 1, 65)
		if entry, _ := store.getEntry(t.Context(), producerPrefix+"7"); string(entry.Value) != expected || locateError != nil || recordError != nil {
			t.Errorf("at level %d the entry is %x and the errors are %v and %v, expected %x", level, entry.Value, locateError, recordError, expected)
		}
	}
}

func TestClosedSequencesAreFencedFromLevel4UntilTheNextEpoch(t *testing.T) {
	for _, level := range []wire.FeatureLevel{wire.FeatureLevel3, wire.FeatureLevel4} {
		store := NewStore(servicetest.NewState(1), func() wire.FeatureLevel { return level })
		for _, header := range []BatchHeader{{First: 5, ClosesEarlierSequences: true}, {First: 4}, {First: 5}, {Epoch: 1}} {
			expected := header.First == 4 && level == wire.FeatureLevel4
			if located, err := store.LocateBatch(t.Context(), ProducerKey{ID: 7}, header); located.IsFenced != expected || err != nil {
				t.Errorf("at level %d, %+v gives %+v and the error %v, expected IsFenced=%v", level, header, located, err, expected)
			}
		}
	}
}

func TestGroupEntryHasTheFormatOfItsFeatureLevel(t *testing.T) {
	for level, expected := range map[wire.FeatureLevel]string{
		wire.FeatureLevel2: "\x01\x01g", wire.FeatureLevel3: "\x02\x01g\xe8\x07", wire.FeatureLevel4: "\x03\x01g\x01S\x01c",
	} {
		store := NewStore(servicetest.NewState(1), func() wire.FeatureLevel { return level })
		written, err := createGroup(t, store, "billing")
		stored, _ := store.GetGroupEntry(t.Context(), "billing")
		entry, _ := store.getEntry(t.Context(), groupPrefix+"billing")
		value, attachment := logstate.Detach(entry.Value)
		if string(value) != expected || (attachment != nil) != (level == wire.FeatureLevel4) || stored != written || err != nil {
			t.Errorf("at level %d, %+v is stored as %x and read as %+v, with the error %v; expected %x", level, written, entry.Value, stored, err, expected)
		}
	}
}

// Each member has its topics in another order, as those of kafka-python do.
func TestMembershipOfManyTopicsFitsAnAttachment(t *testing.T) {
	membership := Membership{Generation: 7, Protocol: "range"}
	for index := range 256 {
		var subscription []byte
		for _, topic := range rand.Perm(1000) {
			subscription = fmt.Appendf(subscription, "\x00\x1ddepot-%04d.parcel-scans.v%04x", topic, uint16(topic*topic*7919))
		}
		membership.Members = append(membership.Members, Member{
			ID: fmt.Sprint(index), InstanceID: new("pod"), ClientID: "billing", ClientHost: "10.0.0.1", TokenName: "billing",
			SessionTimeout: time.Second, RebalanceTimeout: time.Minute, Assignment: subscription[:1500],
			Protocols: []Protocol{{"range", subscription}, {"roundrobin", subscription}},
		})
	}
	attachment := membership.encode()
	t.Logf("the attachment has %d bytes", len(attachment))
	decoded, err := decodeMembership(attachment)
	if isEqual := reflect.DeepEqual(decoded, membership); !isEqual || err != nil || len(attachment) > logstate.MaxGroupAttachmentBytes {
		t.Errorf("the attachment has %d bytes, and decodes with isEqual=%t and the error %v", len(attachment), isEqual, err)
	}
}

func FuzzDecodeGroup(f *testing.F) {
	f.Add(GroupEntry{CoordinatorName: "gateway-1", RejoinTimeout: time.Minute}.encode(), []byte{})
	f.Add(GroupEntry{CoordinatorName: "gateway-1", HasMembership: true}.encode(), []byte("\x01\x01r\x01\x01m\x00\x00\x00\x00\x01\x01\x01\x01r\x00\x00"))
	f.Fuzz(func(t *testing.T, value, membership []byte) {
		entry, err := decodeGroupEntry(service.StateEntry{Value: value})
		if value, _ = logstate.Detach(value); err == nil && value != nil && string(entry.encode()) != string(value) {
			t.Errorf("%x decodes to %+v, which has another encoding", value, entry)
		}
		attachment := getCompressor().EncodeAll(membership, nil)
		if decoded, err := decodeMembership(attachment); err == nil && string(decoded.encode()) != string(attachment) {
			t.Errorf("%x decodes to %+v, which has another encoding", membership, decoded)
		}
	})
}

func FuzzDecodeProducer(f *testing.F) {
	f.Add(Producer{Epoch: 3, Floor: 9 * floorStep}.encode())
	f.Add(Producer{ReusedEnd: 5, MaxRecordCount: 128}.encode())
	f.Add(Producer{ClosedEnd: 5}.encode())
	f.Add(Producer{Epoch: 1, FenceUnixSeconds: 1 << 31}.encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if decoded, err := decodeProducer(value); err == nil && value != nil && string(decoded.encode()) != string(value) {
			t.Errorf("%x decodes to %+v, which has another encoding", value, decoded)
		}
	})
}
