package cli

import (
	"context"
	"errors"
	"testing"

	"github.com/quorlog/quorlog/client"
)

// memoryCursor returns replyError for a write that it has applied.
type memoryCursor struct {
	stored     client.Cursor
	replyError error
}

func (m *memoryCursor) GetCursor(context.Context, string) (client.Cursor, error) {
	return m.stored, nil
}

func (m *memoryCursor) AdvanceCursor(_ context.Context, current client.Cursor, nextOffset client.Offset) (client.Cursor, error) {
	if current.Version != m.stored.Version {
		return client.Cursor{}, client.ErrVersionConflict
	}
	m.stored = client.Cursor{NextOffset: nextOffset, Version: current.Version + 1}
	return m.stored, m.replyError
}

func TestOnlyAnotherClientsWriteConflictsAfterARenewal(t *testing.T) {
	for name, test := range map[string]struct {
		renewalError error
		otherWrite   *client.Cursor
		expected     error
	}{
		"lost reply":                 {client.ErrOutcomeUnknown, nil, nil},
		"lost reply and other write": {client.ErrOutcomeUnknown, &client.Cursor{NextOffset: 3, Version: 9}, client.ErrVersionConflict},
		"other write, same offset":   {nil, &client.Cursor{NextOffset: 5, Version: 9}, client.ErrVersionConflict},
	} {
		cluster := &memoryCursor{stored: client.Cursor{NextOffset: 5, Version: 1}, replyError: test.renewalError}
		saver := cursorSaver{cluster: cluster, cursor: cluster.stored}
		if err := saver.renewCursor(t.Context()); err != nil {
			t.Fatalf("%s: the renewal returned %v, expected success", name, err)
		}
		if cluster.replyError = nil; test.otherWrite != nil {
			cluster.stored = *test.otherWrite
		}
		if err := saver.saveOffset(t.Context(), 6); !errors.Is(err, test.expected) || (cluster.stored.NextOffset == 6) != (err == nil) {
			t.Errorf("%s: the save returned %v and left %+v, expected %v", name, err, cluster.stored, test.expected)
		}
	}
}

func TestSaveRecognizesItsOwnWritesWithUnknownOutcomes(t *testing.T) {
	for storedOffset, expected := range map[client.Offset]error{6: nil, 7: nil, 3: client.ErrVersionConflict} {
		cluster := &memoryCursor{stored: client.Cursor{NextOffset: 5, Version: 1}, replyError: client.ErrOutcomeUnknown}
		saver := cursorSaver{cluster: cluster, cursor: cluster.stored}
		for _, offset := range []client.Offset{6, 7} {
			if err := saver.saveOffset(t.Context(), offset); !isTransientSaveError(err) {
				t.Fatalf("the save of offset %d returned %v, expected a transient error", offset, err)
			}
		}
		cluster.replyError, cluster.stored.NextOffset = nil, storedOffset
		if err := saver.saveOffset(t.Context(), 8); !errors.Is(err, expected) || isTransientSaveError(err) {
			t.Errorf("with stored offset %d, the save returned %v, expected %v", storedOffset, err, expected)
		}
	}
}
