package capacity

import (
	"maps"
	"reflect"
	"slices"
	"testing"
)

func TestTrimCopiesOnlyLargeSparseSlices(t *testing.T) {
	for _, test := range []struct {
		length, capacity int
		isCopyExpected   bool
	}{
		{0, retainedBytes, false},
		{0, retainedBytes + 1, true},
		{1 << 18, 1 << 20, true},
		{1<<18 + 1, 1 << 20, false},
	} {
		elements := append(make([]byte, 0, test.capacity), slices.Repeat([]byte{7}, test.length)...)
		if trimmed := Trim(elements); !slices.Equal(trimmed, elements) || (cap(trimmed) < test.capacity) != test.isCopyExpected {
			t.Errorf("%+v: the result has length %d and capacity %d, or other elements", test, len(trimmed), cap(trimmed))
		}
	}
}

func TestMapIsCopiedOnceAfterItsBacklog(t *testing.T) {
	entries, peakCount := map[int]int{}, 10_000
	requireTrim := func(isCopyExpected bool) {
		t.Helper()
		previous := entries
		entries = TrimMap(entries, &peakCount)
		isCopied := reflect.ValueOf(previous).Pointer() != reflect.ValueOf(entries).Pointer()
		if isCopied != isCopyExpected || !maps.Equal(previous, entries) {
			t.Fatalf("TrimMap left %d of %d entries and copied: %t, expected %t", len(entries), len(previous), isCopied, isCopyExpected)
		}
	}
	for key := range peakCount {
		entries[key] = -key
	}
	requireTrim(false)
	maps.DeleteFunc(entries, func(key, _ int) bool { return key >= 2000 })
	requireTrim(true)
	requireTrim(false)
}
