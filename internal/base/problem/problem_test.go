package problem_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func TestErrorMatchesOnlyItsCode(t *testing.T) {
	err := fmt.Errorf("append: %w", problem.Errorf(problem.NoQuorum, "%d voters are down", 3))
	if !errors.Is(err, problem.NoQuorum) || errors.Is(err, problem.OutcomeUnknown) || err.Error() != "append: no_quorum: 3 voters are down" {
		t.Fatalf("unexpected matches or text for %v", err)
	}
}

func TestConvertForUser(t *testing.T) {
	for err, expected := range map[error]problem.Error{
		fmt.Errorf("outer: %w", problem.Errorf(problem.Overloaded, "inner")): {Code: problem.Overloaded, Detail: "inner"},
		fmt.Errorf("disk: %w", problem.StorageFull):                          {Code: problem.StorageFull, Detail: "disk: storage_full"},
		problem.Errorf(problem.NotLeader, "term 3 ended"):                    {Code: problem.NoQuorum, Detail: "term 3 ended"},
		context.Canceled: {Code: problem.OutcomeUnknown, Detail: "context canceled"},
	} {
		if actual := problem.ConvertForUser(err, problem.OutcomeUnknown); *actual != expected {
			t.Errorf("%v became %+v, expected %+v", err, *actual, expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("\x07lagging\x02no"))
	f.Fuzz(func(t *testing.T, input []byte) {
		decoder := wire.NewDecoder(input)
		var encoder wire.Encoder
		problem.Decode(decoder).Encode(&encoder)
		if decoder.Finish() == nil && !bytes.Equal(encoder.Buffer, input) {
			t.Fatalf("%q encodes back to %q", input, encoder.Buffer)
		}
	})
}
