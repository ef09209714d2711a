package sequencing

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// newCollidingAppend repeats bytes 16 to 23 of XXH3's default secret, which makes that hash ignore the 8 bytes of amount.
func newCollidingAppend(amount string) event.Append {
	payload := bytes.Repeat([]byte("x"), 200)
	copy(payload[16:], "\xde\xd4\x6d\xe9\x83\x90\x97\xdb"+amount)
	return event.Append{RequestID: "payment", EventCount: 1, Payload: payload, Writer: "billing"}
}

func TestEventsWithEqualContentHashesConflict(t *testing.T) {
	original, colliding := newCollidingAppend("00000100"), newCollidingAppend("00099900")
	if original.HashContent() != colliding.HashContent() {
		t.Fatal("the payloads have different content hashes")
	}
	voter := newLeader(t, vfs.NewMemory())
	submitAppend := func(request event.Append) error {
		result := make(chan error, 1)
		voter.Append(request, time.Now().Add(service.DefaultTimeout), func(_ event.Receipt, err error) { result <- err })
		return <-result
	}
	requireOutcomes := func(source string) {
		if err := submitAppend(colliding); !errors.Is(err, problem.RequestIDConflict) {
			t.Errorf("with the original in %s, other events got %v, expected a conflict", source, err)
		}
		if err := submitAppend(original); err != nil {
			t.Errorf("with the original in %s, its retry got %v", source, err)
		}
	}
	requireNoError(t, submitAppend(original))
	requireOutcomes("the sequencer")
	for _, codec := range []event.Codec{event.CodecNone, event.CodecS2} {
		original.RequestID, colliding.RequestID = codec.String(), codec.String()
		draft := event.UnencodedBatch{Term: voter.LogPosition().Term, Appends: []event.Append{newAppend("before-"+codec.String(), ""), original}}
		draft.Appends[0].Payload = make([]byte, 8192)
		batch := draft.Encode(codec).AttachTo(voter.LogPosition())
		if batch.Codec() != codec {
			t.Fatalf("the batch has codec %s, expected %s", batch.Codec(), codec)
		}
		voter.runLocked(func() { voter.commitLocked(batch) })
		voter.becomeLeader()
		requireOutcomes("a batch with codec " + codec.String())
	}
}
