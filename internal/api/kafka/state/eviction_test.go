package kafkastate

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// wrong-3020.
func TestEvictionRemovesNoRecentFence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := NewStore(servicetest.NewState(4), servicetest.GetMaxFeatureLevel)
		locateBatch := func(producerID int64, header BatchHeader, expected error) Location {
			t.Helper()
			located, err := store.LocateBatch(t.Context(), ProducerKey{ID: producerID}, header)
			if !errors.Is(err, expected) {
				t.Fatalf("producer %d got the error %v, expected %v", producerID, err, expected)
			}
			return located
		}
		locateBatch(10, BatchHeader{First: floorStep}, nil)
		locateBatch(11, BatchHeader{Epoch: 1}, nil)
		locateBatch(12, BatchHeader{First: 5, ClosesEarlierSequences: true}, nil)
		for producerID := range int64(20) {
			locateBatch(100+producerID, BatchHeader{RecordCount: defaultMaxRecordCount + 1}, nil)
		}
		locateBatch(13, BatchHeader{Epoch: 1}, nil)
		if entry, _ := store.getEntry(t.Context(), producerPrefix+"10"); entry.Value == nil {
			t.Error("the entry with a floor was evicted before the others")
		}
		locateBatch(14, BatchHeader{Epoch: 1}, nil)
		locateBatch(15, BatchHeader{Epoch: 1}, problem.Overloaded)
		for producerID := int64(11); producerID <= 14; producerID++ {
			if !locateBatch(producerID, BatchHeader{}, nil).IsFenced {
				t.Errorf("producer %d has lost its fence", producerID)
			}
		}
		time.Sleep(fenceLifetime)
		locateBatch(15, BatchHeader{Epoch: 1}, nil)
	})
}
