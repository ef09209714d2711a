package sequencer

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/write/block"
)

const frameLength = 30

// newFramedRequests returns one frame of appends with the IDs PREFIX-0 and so on, and its compressed bytes. change may replace appends first.
func newFramedRequests(t *testing.T, prefix string, change func([]block.Entry)) (requests []Request, frame []byte) {
	var sent, received block.Block
	for i := range frameLength {
		sent.Entries = append(sent.Entries, block.Entry{Append: newTopicAppend(fmt.Sprint(prefix, "-", i), "data")})
	}
	change(sent.Entries)
	var encoder wire.Encoder
	new(block.Encoder).Encode(&encoder, &sent, true)
	if err := new(block.Decoder).Decode(encoder.Buffer, &received); err != nil {
		t.Fatal(err)
	}
	var payloads []byte
	for _, entry := range received.Entries {
		payloads = append(payloads, entry.Append.Payload...)
		requests = append(requests, Request{Append: entry.Append, ContentDigest: dedup.ComputeDigest(entry.Append.Payload), Deadline: clock.Instant(testTimeout)})
	}
	frame, _ = event.AppendPayloadFrame(nil, payloads)
	return requests, frame
}

func newTopicAppend(requestID, word string) event.Append {
	request, _ := event.NewAppend(requestID, "", event.Event{Topic: "scans", Data: []byte(requestID + strings.Repeat(word, 100))})
	return request
}

func encodeNextBatch(s *Sequencer) []byte {
	draft := s.NextBatch(0, 0)
	draft.FindPartitionCount = func(string) int { return 1 }
	return draft.Encode(event.CodecZstd)
}

func TestOnlyADuplicateWithEqualEventsStaysInItsFrame(t *testing.T) {
	for _, original := range []string{"queued", "ordered", "committed"} {
		for word, isKept := range map[string]bool{"data": true, "else": false} {
			s := New(GetDefaultLimits(), event.LogPosition{})
			first, _ := newFramedRequests(t, "a", func([]block.Entry) {})
			if s.Submit(0, first); original != "queued" {
				s.NextBatch(0, 0)
			}
			if original == "committed" {
				s.Commit(0, event.LogPosition{Index: 1})
			}
			second, frame := newFramedRequests(t, "b", func(entries []block.Entry) { entries[7].Append = newTopicAppend("a-3", word) })
			if s.Submit(0, second); bytes.Contains(encodeNextBatch(s), frame) != isKept {
				t.Errorf("the original is %s and the copy repeats %q: the batch must keep the frame only if isKept (%t)", original, word, isKept)
			}
		}
	}
}

func TestBatchEndsBeforeAFrameThatDoesNotFit(t *testing.T) {
	first, firstFrame := newFramedRequests(t, "a", func([]block.Entry) {})
	second, secondFrame := newFramedRequests(t, "b", func([]block.Entry) {})
	limits := GetDefaultLimits()
	limits.BatchBytes = first[0].Append.Frame.AppendBytes * 3 / 2
	s := New(limits, event.LogPosition{})
	s.Submit(0, first)
	s.Submit(0, second)
	if !bytes.Contains(encodeNextBatch(s), firstFrame) || !bytes.Contains(encodeNextBatch(s), secondFrame) {
		t.Error("a batch lacks its frame")
	}
}

func TestUncompressedAppendsOfABatchShareOneFrame(t *testing.T) {
	s := New(GetDefaultLimits(), event.LogPosition{})
	for _, prefix := range []string{"a", "b"} {
		framed, _ := newFramedRequests(t, prefix, func([]block.Entry) {})
		s.Submit(0, framed)
		s.Submit(0, []Request{{Append: newTopicAppend(prefix, "data"), Deadline: clock.Instant(testTimeout)}})
	}
	successor := Request{Append: newTopicAppend("successor", "data"), Deadline: clock.Instant(testTimeout)}
	successor.Append.After = "a-0"
	s.Submit(0, []Request{successor})
	var unframedIndexes []string
	for i, ordered := range s.NextBatch(0, 0).Appends {
		if ordered.Frame == nil {
			unframedIndexes = append(unframedIndexes, fmt.Sprint(ordered.RequestID, "@", i))
		}
	}
	if actual, expected := strings.Join(unframedIndexes, " "), fmt.Sprint("a@0 b@1 successor@", 2+2*frameLength); actual != expected {
		t.Errorf("the uncompressed appends are %s, expected %s", actual, expected)
	}
}

func TestBacklogOfUncompressedAppendsDoesNotStarveAFrame(t *testing.T) {
	s := New(GetDefaultLimits(), event.LogPosition{})
	framed, _ := newFramedRequests(t, "a", func([]block.Entry) {})
	s.Submit(0, framed)
	for i := 0; s.readyBytes < 4*s.limits.BatchBytes; i++ {
		s.Submit(0, []Request{{Append: newTopicAppend(fmt.Sprint("b-", i), "data"), Deadline: clock.Instant(testTimeout)}})
	}
	if appends := s.NextBatch(0, 0).Appends; !slices.ContainsFunc(appends, func(ordered event.Append) bool { return ordered.Frame != nil }) {
		t.Errorf("the oldest appends are not among the %d of the next batch", len(appends))
	}
}
