package event

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
)

func listVersions(t *testing.T, views func(func(*RecordView, error) bool)) (versions []uint64) {
	t.Helper()
	for view, err := range views {
		if err != nil {
			t.Fatal(err)
		}
		versions = append(versions, view.Version)
	}
	return versions
}

func TestVersionsSurviveBatchesSummariesAndSelections(t *testing.T) {
	events := []Event{
		{Data: []byte{versionListMarker}}, {Topic: "payments", Key: []byte("a"), Version: 300}, {Topic: "scans", Key: []byte("a")},
		{Topic: "refunds", Key: []byte("a"), Version: MaxVersion}, {Key: []byte("a"), Data: []byte{versionListMarker}},
	}
	mixed, err := NewAppend("mixed", "", events...)
	binary, binaryErr := NewAppend("binary", "", events[4])
	if err = errors.Join(err, binaryErr, mixed.Validate(), binary.Validate()); err != nil || !mixed.HasVersions() || binary.HasVersions() {
		t.Fatalf("HasVersions is %t and %t with error %v, expected true and false", mixed.HasVersions(), binary.HasVersions(), err)
	}
	if topics := slices.Collect(mixed.IterateTopics); !slices.Equal(topics, []string{"", "payments", "scans", "refunds", ""}) {
		t.Errorf("the topics are %q", topics)
	}
	draft := UnencodedBatch{Appends: []Append{mixed, binary}, FindPartitionCount: func(string) int { return 2 }}
	batch, expected := draft.Encode(CodecNone).AttachTo(LogPosition{}), []uint64{300, 0, MaxVersion, 0, 0}
	scan := Scan{Batches: []Batch{batch}, End: 6, Filter: Filter{Key: []byte("a")}}
	var selection Selection
	for view, err := range scan.IterateViews() {
		if err != nil {
			t.Fatal(err)
		}
		selection.Add(view)
	}
	scan.Decodings = map[Index]*SharedDecoding{1: {}}
	summarized, selected := listVersions(t, scan.IterateViews()), listVersions(t, selection.IterateViews(0, 6))
	if !slices.Equal(summarized, expected) || !slices.Equal(selected, expected) {
		t.Errorf("the versions are %d through summaries and %d in a selection, expected %d", summarized, selected, expected)
	}
	if omitted := listVersions(t, selection.OmitVersions().IterateViews(0, 6)); !slices.Equal(omitted, make([]uint64, len(expected))) {
		t.Errorf("a selection for wire version 3 has the versions %d", omitted)
	}
}

func TestInvalidVersionsAreRefusedBeforeAndAfterEncoding(t *testing.T) {
	longKey := bytes.Repeat([]byte("k"), MaxVersionedKeyBytes)
	for expected, events := range map[string][]Event{
		"a versioned topic and a key": {{Key: []byte("a"), Version: 1}},
		"a key that is not empty":     {{Topic: "payments", Key: []byte{}, Version: 1}},
		"use 1 to":                    {{Topic: "payments", Key: []byte("a"), Version: MaxVersion + 1}},
		"use a shorter key":           {{Topic: "payments", Key: append(longKey, 'k'), Version: 1}},
		"split the append":            slices.Repeat([]Event{{Topic: "payments", Key: longKey, Version: 1}}, MaxAppendVersionBytes/MaxVersionedKeyBytes),
	} {
		_, err := NewAppend("id", "", events...)
		encodedErr := Append{RequestID: "id", EventCount: len(events), Payload: AppendPayload(nil, events)}.Validate()
		if !strings.Contains(fmt.Sprint(err), expected) || fmt.Sprint(encodedErr) != fmt.Sprint(err) {
			t.Errorf("the errors are %v and %v, expected %q in both", err, encodedErr, expected)
		}
	}
	withoutList := AppendPayload(nil, []Event{{Topic: "payments", Key: []byte("a")}})
	for _, list := range [][]byte{{0, versionListMarker}, {1}, {versionListMarker}, {1, 1, versionListMarker}} {
		if err := (Append{RequestID: "id", EventCount: 1, Payload: slices.Concat(withoutList, list)}).Validate(); !errors.Is(err, problem.InvalidRequest) {
			t.Errorf("the list %x gave %v", list, err)
		}
	}
}

func TestLargestAppendWithVersionsFitsABatch(t *testing.T) {
	var events []Event
	var draft UnencodedBatch
	for index, versionBytes := 0, 0; index < MaxAppendEvents; index++ {
		next := Event{Topic: fmt.Sprintf("%0*d", MaxTopicBytes, min(index, MaxAutomaticTopics)), Key: []byte("k"), Data: make([]byte, 395)}
		cost := 1 + VersionOverheadBytes
		if index <= MaxAutomaticTopics {
			cost += MaxTopicBytes
		}
		if versionBytes += cost; versionBytes <= MaxAppendVersionBytes {
			next.Version = MaxVersion
			draft.StateChanges.AddVersion(VersionChange{Topic: next.Topic, Key: "k", Version: MaxVersion, Offset: Offset(index)})
		}
		events = append(events, next)
	}
	events = events[:9800]
	request, err := NewAppend("id", "", events...)
	if err != nil {
		t.Fatal(err)
	}
	draft.Appends, draft.FindPartitionCount, draft.LatestTime = []Append{request}, func(string) int { return 0 }, 1
	batch, err := ParseBatch(draft.Encode(CodecNone).AttachTo(LogPosition{EndOffset: 5}))
	if err != nil {
		t.Fatal(err)
	}
	changes, _, err := batch.DecodeStateChanges(nil, nil)
	if expected := (VersionChange{Topic: events[2000].Topic, Key: "k", Version: MaxVersion, Offset: 2005}); err != nil || changes[2000] != expected {
		t.Errorf("change 2000 is %+v with error %v", changes[2000], err)
	}
}

func TestConditionTextsMayHaveColonsInNames(t *testing.T) {
	encoded, err := EncodeConditionTexts(new("a:b:7"), new("group@topic:3:10:12"))
	decoded, decodeErr := encoded.Decode()
	if expected := (Conditions{Fence{"a:b", 7}, CursorMove{"group@topic:3", 10, 12}}); decoded != expected || errors.Join(err, decodeErr) != nil {
		t.Errorf("the conditions are %+v with errors %v and %v", decoded, err, decodeErr)
	}
	for _, text := range []string{"", "7", ":7", "a:", "a:0", "a:-1", "a\n:1"} {
		_, fenceErr := EncodeConditionTexts(&text, nil)
		if _, cursorErr := EncodeConditionTexts(nil, &text); !errors.Is(fenceErr, problem.InvalidRequest) || !errors.Is(cursorErr, problem.InvalidRequest) {
			t.Errorf("%q gave %v as a fence and %v as a cursor move", text, fenceErr, cursorErr)
		}
	}
}
