package event

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/wire"
)

func TestBatchNamesTheAppendsThatMoveCursors(t *testing.T) {
	var draft UnencodedBatch
	for _, requestID := range []string{"a", "b", "c"} {
		request, err := NewAppend(requestID, "", Event{}, Event{})
		if err != nil {
			t.Fatal(err)
		}
		draft.Appends = append(draft.Appends, request)
	}
	expectOffsets := func(expected ...Offset) {
		t.Helper()
		if actual := draft.Encode(CodecNone).AttachTo(LogPosition{EndOffset: 10}).AppendMovingOffsets(nil); !slices.Equal(actual, expected) {
			t.Errorf("the offsets are %v, expected %v", actual, expected)
		}
	}
	draft.StateChanges.AddVersion(VersionChange{Topic: "t", Key: "k", Version: 1})
	expectOffsets()
	draft.StateChanges.AddCursorMove(CursorMove{Name: "worker", To: 1}, 2)
	expectOffsets(12)
	draft.StateChanges.movingAppends = wire.Encoder{} // As v0.4.0 wrote it.
	expectOffsets(10, 12, 14)
}
