package clientproto

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func transmitProblem(t *testing.T, sent problem.Error, version wire.Version) *problem.Error {
	var encoder wire.Encoder
	encodeProblem(&encoder, sent, version)
	decoder := wire.NewDecoder(encoder.Buffer)
	received := decodeProblem(decoder)
	if err := decoder.Finish(); err != nil {
		t.Fatal(err)
	}
	return received
}

func TestProblemKeepsItsVariantWhateverItsDetail(t *testing.T) {
	for _, err := range []error{
		problem.NewPermanent(problem.Fenced, "epoch 2 has started"), problem.NewArchiveFailure("timeout"), problem.NewTrimmed(0), problem.NewTrimmedKey(700, 3),
		&problem.Error{Code: problem.Overloaded, RetryDelay: time.Second}, problem.NoQuorum,
	} {
		sent := *problem.Convert(err, problem.Lagging)
		sent.Detail = "another wording"
		if received := transmitProblem(t, sent, wire.Version4); *received != sent {
			t.Errorf("received %#v, expected %#v", *received, sent)
		}
	}
}

func TestArchiveFailureIsRecognizedInWireVersion3(t *testing.T) {
	const releasedDetail = "this member cannot obtain the events from the archive (timeout); retry, or use another member"
	received := transmitProblem(t, *problem.Convert(problem.NewArchiveFailure("timeout"), problem.Lagging), wire.Version3)
	if received.Detail != releasedDetail || !problem.IsArchiveFailure(received) {
		t.Errorf("received %#v, expected an archive failure with the detail %q", *received, releasedDetail)
	}
}
