package dedup

import (
	"fmt"
	"testing"

	"github.com/google/uuid"
	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestGrowingIDsNeedNoDiskRead(t *testing.T) {
	formatUUIDv7 := func(number int) string {
		return fmt.Sprintf("0194417c-%04x-7cc3-98c4-%012x", number/3, number*7919%1000)
	}
	formats := map[string]func(number int) string{
		"UUID version 7":       formatUUIDv7,
		"UUID after a prefix":  func(number int) string { return "order:" + formatUUIDv7(number) },
		"UUID before a suffix": func(number int) string { return formatUUIDv7(number) + ":1" },
		"ULID":                 func(number int) string { return fmt.Sprintf("01JGZ8%04XT3X7N2M9K6B1C0DE", number) },
		"counter of a depot":   func(number int) string { return fmt.Sprintf("depot-%d/%d", number%10, number*(1+number%10)) },
	}
	const storedCount = 3000
	// No filter page fits, so only the bounds can avoid a read.
	f := newFixture(t, Config{MemoryBytes: filterPageBytes, MaxTableEntries: 1000})
	for number := range storedCount {
		requestIDs := []string{uuid.NewString()}
		for _, format := range formats {
			requestIDs = append(requestIDs, format(number))
		}
		f.log.appendBatch(requestIDs)
	}
	f.indexWholeLog()
	f.reopenIndex()
	f.requireCompleteIndex(0)
	for name, format := range formats {
		for number := storedCount; number < storedCount+100; number++ {
			if absentBefore := f.index.Probe(format(number)); absentBefore != f.log.logPosition.EndOffset {
				t.Fatalf("%s: Probe(%q) = %d, expected %d", name, format(number), absentBefore, f.log.logPosition.EndOffset)
			}
		}
	}
}

func TestBoundsHideNoStoredID(t *testing.T) {
	pattern := rapid.StringMatching(`([ab/]{0,3}[01]{8}-[01]{4}-[47]000-0000-0{12})?[0-2é:-]{1,30}`)
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, Config{MaxTableEntries: 3})
		for _, requestID := range rapid.SliceOfNDistinct(pattern, 20, 60, rapid.ID).Draw(t, "requestIDs") {
			f.log.appendBatch([]string{requestID})
		}
		f.requireCompleteIndex(0)
	})
}

func TestBuiltIndexFindsEveryIDAndGrows(t *testing.T) {
	f := newFixture(t, Config{MaxTableEntries: 8})
	f.log.maxEventCount = 1
	f.log.appendBatches(215, 10)
	requireNoError(t, Build(t.Context(), f.config, len(f.log.originals), func(buffer []byte, offset event.Offset) []byte {
		return append(buffer, f.log.formatID(int(offset))...)
	}, func() (event.LogPosition, error) { return f.log.logPosition, nil }))
	f.reopenIndex()
	if logPosition := f.index.LogPosition(); logPosition != f.log.logPosition || len(f.index.runs) != shardCount+4 {
		t.Fatalf("the index has %d runs through %+v, expected 20 through %+v", len(f.index.runs), logPosition, f.log.logPosition)
	}
	f.log.appendBatches(100, 10)
	f.requireCompleteIndex(0)
}

func TestBoundsOfManyStreamsStayWithinTheMemoryLimit(t *testing.T) {
	f := newFixture(t, Config{MemoryBytes: 128 << 10})
	for batchNumber := range 150 {
		var requestIDs []string
		for i := range 100 {
			requestIDs = append(requestIDs, fmt.Sprintf("parcel-%d/scan", 100*batchNumber+i))
		}
		f.log.appendBatch(requestIDs)
		f.indexWholeLog()
		usedBytes := f.getMemoryBytes()
		for _, current := range f.index.runs {
			usedBytes += int64(max(cap(current.bounds)*entryBytes-pageBytes, 0))
		}
		if usedBytes > f.config.MemoryBytes {
			t.Fatalf("the index takes %d bytes after batch %d, expected at most %d", usedBytes, batchNumber, f.config.MemoryBytes)
		}
	}
	f.reopenIndex()
	f.requireCompleteIndex(0)
}
