package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

// useBlock holds and releases a block of 10 bytes, and reports whether the budget still had one with that key.
func useBlock(t *testing.T, memory *Budget, key int, retention Retention) (wasRetained bool) {
	value, reservation := new(int), memory.NewReservation(func() {})
	defer reservation.Release()
	blocks := []Block{{Key: BlockKey{ID: [2]uint64{uint64(key)}}, Size: 10, NewValue: func() any { return value }, Retention: retention}}
	if !reservation.Replace(ClassRead, 0, blocks) {
		t.Fatalf("block %d was refused", key)
	}
	return blocks[0].Value != value
}

func TestReplaysDoNotDisplaceLiveBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := &Budget{Limit: 400, Granularity: 1, EvictionAge: time.Second}
		useBlock(t, memory, -1, RetentionLive)
		for key := range 100 {
			useBlock(t, memory, key, RetentionReplay)
		}
		if retainedBytes := memory.CountRetainedBytes(); retainedBytes != memory.Limit/retainedShareDivisor {
			t.Errorf("%d bytes are retained, expected %d", retainedBytes, memory.Limit/retainedShareDivisor)
		}
		if !useBlock(t, memory, -1, RetentionLive) || !useBlock(t, memory, 99, RetentionReplay) || useBlock(t, memory, 0, RetentionReplay) {
			t.Error("expected the live and the newest replayed block to be retained, and not the oldest")
		}
		if time.Sleep(2 * memory.EvictionAge); memory.CountRetainedBytes() > 0 || useBlock(t, memory, -1, RetentionLive) {
			t.Error("a block has not expired")
		}
	})
}

func TestReservationsTakeTheMemoryOfRetainedBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := &Budget{Limit: 400, Granularity: 1, EvictionAge: time.Second}
		useBlock(t, memory, 0, RetentionLive)
		upload := memory.NewReservation(func() {})
		if !upload.Resize(memory.Limit) || memory.CountRetainedBytes() > 0 {
			t.Fatalf("the upload was refused, or %d bytes are retained beyond the limit", memory.CountRetainedBytes())
		}
	})
}
