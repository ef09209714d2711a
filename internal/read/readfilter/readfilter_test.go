package readfilter

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

var testFilter = event.Filter{KeyPrefix: []byte("y")}

// commitKeys commits one append with an event for each byte of keys, and an empty batch.
func commitKeys(t *testing.T, log *servicetest.Log, keys string, eventBytes int) {
	var events []event.Event
	for _, key := range []byte(keys) {
		events = append(events, event.Event{Key: []byte{key}, Data: make([]byte, eventBytes)})
	}
	request, err := event.NewAppend(fmt.Sprint(len(log.ListRequestIDs())), "", events...)
	if err != nil {
		t.Error(err)
	}
	log.CommitBatch(request)
	log.CommitBatch()
}

func listOffsets(t *testing.T, page service.Page) (offsets []event.Offset) {
	for record, err := range page.Records() {
		if err != nil {
			t.Fatal(err)
		}
		offsets = append(offsets, record.Offset)
	}
	return offsets
}

func TestReadsAndTailsReturnEachMatchOnce(t *testing.T) {
	const endOffset = 16
	expected := []event.Offset{1, 2, 3, 4, 5, 9, 12}
	for _, eventBytes := range []int{1, 600 << 10} {
		log := servicetest.NewLog()
		for _, keys := range []string{"nyyyyy", "nn", "nynny", "nnn"} {
			commitKeys(t, log, keys, eventBytes)
		}
		var offsets []event.Offset
		var next event.Offset
		collectPage := func(page service.Page) error {
			if page.From != next || page.CountBytes() > maxSelectionBytes+eventBytes {
				t.Fatalf("a page of %d bytes starts at %d, expected %d", page.CountBytes(), page.From, next)
			}
			if offsets, next = append(offsets, listOffsets(t, page)...), page.NextOffset; next < endOffset {
				return nil
			} else if !slices.Equal(offsets, expected) {
				t.Fatalf("offsets are %v, expected %v", offsets, expected)
			}
			offsets, next = nil, 0
			return io.EOF
		}
		for _, limit := range []int{1, 3, 100} {
			for isDone := false; !isDone; {
				page, err := Read(t.Context(), log, service.ReadRequest{From: next, Limit: limit, Filter: testFilter})
				if err != nil || len(listOffsets(t, page)) > limit {
					t.Fatalf("Read with limit %d returned %v and %v", limit, listOffsets(t, page), err)
				}
				isDone = collectPage(page) != nil
			}
		}
		if err := Tail(t.Context(), log, service.ReadRequest{Filter: testFilter}, collectPage); !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
	}
}

func TestReadWithoutMatchStopsEarlyAndReportsItsPosition(t *testing.T) {
	page, err := Read(t.Context(), servicetest.FillLog(t, 100, 1, 1<<20), service.ReadRequest{Limit: 1, Filter: testFilter})
	if err != nil || page.CountBytes() > 0 || page.NextOffset == 0 || page.NextOffset == 100 {
		t.Fatalf("Read returned next offset %d and %v, expected an empty page that ends inside the log", page.NextOffset, err)
	}
}

func TestWaitOutlastsEventsThatDoNotMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := servicetest.NewLog()
		time.AfterFunc(time.Second, func() { commitKeys(t, log, "n", 1) })
		time.AfterFunc(3*time.Second, func() { commitKeys(t, log, "yn", 1) })
		page, err := Read(t.Context(), log, service.ReadRequest{Limit: 10, Wait: time.Minute, Filter: testFilter})
		if offsets := listOffsets(t, page); err != nil || !slices.Equal(offsets, []event.Offset{1}) || page.NextOffset != 3 {
			t.Fatalf("Read returned %v, next offset %d and %v", offsets, page.NextOffset, err)
		}
	})
}

func FuzzSelection(f *testing.F) {
	var selection event.Selection
	selection.Add(&event.RecordView{Record: event.Record{Offset: 1, RequestID: "a"}})
	selection.Add(&event.RecordView{Record: event.Record{Offset: 2, RequestID: "b", Writer: "depot", Event: event.Event{Topic: "scans"}}})
	f.Add(selection.Encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var copied event.Selection
		for record, err := range (&event.Selection{Encoded: encoded}).Records(0, 100) {
			if err != nil {
				return
			}
			copied.Add(&event.RecordView{Record: record})
		}
		if !slices.Equal(copied.Encoded, encoded) {
			t.Fatal("the selection does not round-trip")
		}
	})
}
