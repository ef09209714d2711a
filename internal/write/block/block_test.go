package block

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func newEntry(number int) Entry {
	data := fmt.Sprintf(`{"parcel":%d,"scans":[%s0]}`, number, strings.Repeat(fmt.Sprintf(`"depot-%d",`, number), 40))
	request, err := event.NewAppend(fmt.Sprint("id-", number), "", event.Event{Topic: "scans", Data: []byte(data)})
	if err != nil {
		panic(err)
	}
	return Entry{Append: request}
}

func newBlock(count int) *Block {
	created := &Block{FirstID: 1 << 62, SendTime: 5, InFlightBytes: 9}
	for number := range count {
		created.Entries = append(created.Entries, newEntry(number))
	}
	return created
}

func newVariedBlock() *Block {
	created := newBlock(5)
	entries := created.Entries
	entries[0].Append.Writer, entries[0].Append.Timeout, entries[0].Origin = "depot", time.Second, Origin{Gateway: "g1", ID: 7}
	entries[1].Append.Writer, entries[1].Append.After, entries[1].Origin = "depot", "id-0", Origin{Gateway: "g1", ID: 8}
	entries[2].ChainPosition, entries[2].Origin = chain.Position{ChainID: 3, Sequence: 2, SettledCount: 1}, Origin{Gateway: "g1", ID: 10}
	entries[3].Append.Conditions, _ = event.Conditions{Fence: event.Fence{Name: "billing", Epoch: 7}}.Encode()
	entries[3].Append.IsOnlyCopy = true
	return created
}

func encodeBlock(sent *Block, mayCompress bool) []byte {
	var encoder wire.Encoder
	new(Encoder).Encode(&encoder, sent, mayCompress)
	return encoder.Buffer
}

func decodeBlock(t testing.TB, encoded []byte) *Block {
	t.Helper()
	decoded := new(Block)
	if err := new(Decoder).Decode(encoded, decoded); err != nil {
		t.Fatal(err)
	}
	return decoded
}

func requireEqualBlocks(t testing.TB, actual, expected *Block) {
	t.Helper()
	for i := range actual.Entries {
		actual.Entries[i].Append.Frame = nil
	}
	if !bytes.Equal(encodeBlock(actual, false), encodeBlock(expected, false)) {
		t.Fatalf("decoded %+v, expected %+v", actual, expected)
	}
}

func TestBlockSurvivesEncoding(t *testing.T) {
	for _, sent := range []*Block{newVariedBlock(), newBlock(1), newBlock(100)} {
		if decoded := decodeBlock(t, encodeBlock(sent, false)); !reflect.DeepEqual(decoded, sent) {
			t.Errorf("decoded %+v, expected %+v", decoded, sent)
		}
		requireEqualBlocks(t, decodeBlock(t, encodeBlock(sent, true)), sent)
	}
}

func TestDecodingAnUncompressedBlockAllocatesNothing(t *testing.T) {
	var decoder Decoder
	var decoded Block
	encoded := encodeBlock(newBlock(100), false)
	if count := testing.AllocsPerRun(10, func() { _ = decoder.Decode(encoded, &decoded) }); count > 0 {
		t.Errorf("decoding allocates %v times", count)
	}
}

// buildBatch returns the compressed batch of entries, after it has checked that this reads as the uncompressed one.
func buildBatch(t testing.TB, entries []Entry) event.Batch {
	t.Helper()
	draft := event.UnencodedBatch{FindPartitionCount: func(string) int { return 1 }}
	for _, entry := range entries {
		draft.Appends = append(draft.Appends, entry.Append)
	}
	batch, plain := draft.Encode(event.CodecZstd).AttachTo(event.LogPosition{}), draft.Encode(event.CodecNone).AttachTo(event.LogPosition{})
	actual, err := batch.AppendRecords(nil, 0, batch.EndOffset())
	if expected, _ := plain.AppendRecords(nil, 0, plain.EndOffset()); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the batch has %d records and the error %v, expected %d equal records", len(actual), err, len(expected))
	}
	return batch
}

func joinPayloads(entries []Entry) (payloads []byte) {
	for _, entry := range entries {
		payloads = append(payloads, entry.Append.Payload...)
	}
	return payloads
}

func TestBatchKeepsOnlyDuplicatesAsPadding(t *testing.T) {
	const count = paddedFrameEventCount
	for name, test := range map[string]struct {
		duplicates, refused []int
		lacksTopic, isKept  bool
	}{
		"one": {duplicates: []int{5}, isKept: true}, "adjacent": {duplicates: []int{5, 6, 9}, isKept: true},
		"ends of frames": {duplicates: []int{count - 1, count, 2*count - 1}, isKept: true},
		"refused":        {refused: []int{5}}, "refused after a duplicate": {duplicates: []int{5}, refused: []int{6}},
		"refused before a duplicate": {duplicates: []int{5}, refused: []int{4}}, "first of the batch": {duplicates: []int{0}},
		"after an append without a topic": {duplicates: []int{5}, lacksTopic: true},
		"too many":                        {duplicates: []int{51, 52, 53, 54, 55, 56, 57, 58, 59, 60, 61, 62, 63}},
	} {
		sent := newBlock(2 * count)
		if test.lacksTopic {
			sent.Entries[4].Append, _ = event.NewAppend("plain", "", event.Event{Data: []byte("data")})
		}
		var stored []Entry
		for i, entry := range decodeBlock(t, encodeBlock(sent, true)).Entries {
			if slices.Contains(test.duplicates, i) {
				entry.Append.MarkDuplicate()
			} else if !slices.Contains(test.refused, i) {
				stored = append(stored, entry)
			}
		}
		batch := buildBatch(t, stored)
		first, _ := event.AppendPayloadFrame(nil, joinPayloads(sent.Entries[:count]))
		second, _ := event.AppendPayloadFrame(nil, joinPayloads(sent.Entries[count:]))
		if bytes.Contains(batch, first) != test.isKept || !bytes.Contains(batch, second) {
			t.Errorf("%s: the batch must have the second frame, and the first only if isKept (%t)", name, test.isKept)
		}
		var payloads []byte
		err := new(event.RecordDecoder).VisitPayloads(batch, func(_ event.DirectoryEntry, payload []byte) { payloads = append(payloads, payload...) })
		if err != nil || !bytes.Equal(payloads, joinPayloads(stored)) {
			t.Errorf("%s: the payloads differ from those of the stored appends, or have the error %v", name, err)
		}
	}
}

func TestBatchKeepsOnlyTheFramesWhoseAppendsAreComplete(t *testing.T) {
	const frameCount = 4
	sent := newBlock(frameCount * paddedFrameEventCount)
	for i := range sent.Entries {
		sent.Entries[i].Append.Writer = "depot"
	}
	entries := decodeBlock(t, encodeBlock(sent, true)).Entries
	swapped := slices.Clone(entries)
	swapped[1], swapped[2] = swapped[2], swapped[1]
	for name, test := range map[string]struct {
		entries   []Entry
		keptCount int
	}{
		"whole": {entries, frameCount}, "without the first": {entries[1:], frameCount - 1}, "without the last": {entries[:len(entries)-1], frameCount - 1},
		"without one": {slices.Delete(slices.Clone(entries), 30, 31), frameCount - 1}, "reordered": {swapped, frameCount - 1},
	} {
		batch, keptCount := buildBatch(t, test.entries), 0
		for chunk := range slices.Chunk(entries, paddedFrameEventCount) {
			if frame, _ := event.AppendPayloadFrame(nil, joinPayloads(chunk)); bytes.Contains(batch, frame) {
				keptCount++
			}
		}
		if keptCount != test.keptCount {
			t.Errorf("%s: the batch has %d of the sender's frames, expected %d", name, keptCount, test.keptCount)
		}
	}
}

func TestInvalidFramesAreRejected(t *testing.T) {
	sent := newBlock(paddedFrameEventCount)
	payloads := joinPayloads(sent.Entries)
	plain := encodeBlock(sent, false)
	compress := func(payloads []byte) []byte {
		frame, _ := event.AppendPayloadFrame(nil, payloads)
		return frame
	}
	frame, skippable := compress(payloads), []byte{0x50, 0x2a, 0x4d, 0x18, 1, 0, 0, 0, 'x'}
	for name, candidate := range map[string][]byte{
		"valid": frame, "trailing bytes": append(slices.Clone(frame), 1, 2), "truncated": frame[:len(frame)-1],
		"skippable suffix": slices.Concat(frame, skippable), "skippable prefix": slices.Concat(skippable, frame),
		"two frames": slices.Concat(compress(payloads[:5000]), compress(payloads[5000:])), "short": compress(payloads[1:]),
		"long": compress(append(slices.Clone(payloads), 0)), "shifted events": compress(append(slices.Clone(payloads[1:]), payloads[0])),
	} {
		encoder := wire.Encoder{Buffer: slices.Clone(plain[:len(plain)-len(payloads)-1])}
		encoder.PutBytes(candidate)
		if err := new(Decoder).Decode(encoder.Buffer, new(Block)); (err == nil) != (name == "valid") {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

// Whatever decodes must encode to the same block, and be readable in a batch, also beside other frames.
func FuzzDecodeBlock(f *testing.F) {
	f.Add(encodeBlock(newVariedBlock(), false))
	f.Add(encodeBlock(newBlock(2*paddedFrameEventCount), true))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded := new(Block); new(Decoder).Decode(encoded, decoded) == nil {
			buildBatch(t, slices.Concat([]Entry{newEntry(-1)}, decoded.Entries, []Entry{newEntry(-2)}))
			requireEqualBlocks(t, decodeBlock(t, encodeBlock(decoded, true)), decoded)
		}
	})
}

func FuzzDecodeReply(f *testing.F) {
	checkRoundTrip := func(t testing.TB, sent Reply) []byte {
		var encoder wire.Encoder
		sent.Encode(&encoder)
		if decoded := new(Reply); decoded.Decode(encoder.Buffer) != nil || !reflect.DeepEqual(*decoded, sent) {
			t.Fatalf("decoded %+v, expected %+v", decoded, sent)
		}
		return encoder.Buffer
	}
	f.Add(checkRoundTrip(f, Reply{
		Residence: time.Millisecond, Transit: time.Minute, Credit: Credit{ByteCount: 1 << 20, Latency: time.Second, IsCongested: true},
		Runs: []Run{
			{FirstID: 1 << 63, Count: 9, Offset: 7, Tag: Tag{1}}, {FirstID: 3, Count: 1, Outcome: Duplicate}, {FirstID: 4, Count: 2, Outcome: Deferred},
			{Count: 1, Outcome: Failed, Problem: &problem.Error{Code: problem.Overloaded, Detail: "retry", RetryDelay: time.Second}},
		},
	}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded := new(Reply); decoded.Decode(encoded) == nil {
			checkRoundTrip(t, *decoded)
		}
	})
}

func TestRelayCannotChangeATaggedRun(t *testing.T) {
	authenticator := NewAuthenticator(ReceiptKey{1})
	listFingerprints := func(entries []Entry) (fingerprints []Fingerprint) {
		for i := range entries {
			fingerprints = append(fingerprints, authenticator.ComputeFingerprint(&entries[i]))
		}
		return fingerprints
	}
	conflict := &problem.Error{Code: problem.RequestIDConflict}
	for name, change := range map[string]func(*Run, []Entry){
		"nothing":     func(*Run, []Entry) {},
		"ID":          func(run *Run, _ []Entry) { run.FirstID++ },
		"count":       func(run *Run, _ []Entry) { run.Count-- },
		"offset":      func(run *Run, _ []Entry) { run.Offset++ },
		"outcome":     func(run *Run, _ []Entry) { run.Outcome = Duplicate },
		"conflict":    func(run *Run, _ []Entry) { run.Outcome, run.Problem = Failed, conflict },
		"no tag":      func(run *Run, _ []Entry) { run.Tag = Tag{} },
		"order":       func(_ *Run, entries []Entry) { slices.Reverse(entries) },
		"payload":     func(_ *Run, entries []Entry) { entries[1].Append.Payload[9]++ },
		"request ID":  func(_ *Run, entries []Entry) { entries[1].Append.RequestID = "other" },
		"after":       func(_ *Run, entries []Entry) { entries[0].Append.After = "other" },
		"writer":      func(_ *Run, entries []Entry) { entries[0].Append.Writer = "other" },
		"event count": func(_ *Run, entries []Entry) { entries[0].Append.EventCount++ },
		"condition":   func(_ *Run, entries []Entry) { entries[1].Append.Conditions = "1" },
	} {
		run, entries := Run{FirstID: 5, Count: 2, Offset: 9}, newBlock(2).Entries
		run.Tag = authenticator.ComputeTag(&run, run.FirstID, listFingerprints(entries))
		change(&run, entries)
		if isAuthentic := authenticator.IsAuthentic(&run, listFingerprints(entries[:run.Count])); isAuthentic != (name == "nothing") {
			t.Errorf("after a change of %s, IsAuthentic is %t", name, isAuthentic)
		}
	}
}
