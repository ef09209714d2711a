package cursor

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func TestStatusKeepsTheMostRecentlyWrittenCursors(t *testing.T) {
	cursors := make([]service.CursorStatus, maxStatusCursorCount+5)
	for index := range cursors {
		cursors[index].Cursor = service.Cursor{Name: fmt.Sprintf("%05d", index), Version: event.Index(index)}
	}
	if selected := SelectForStatus(slices.Clone(cursors)); !slices.Equal(selected, cursors[5:]) {
		t.Errorf("got %d cursors from %q, expected all from %q", len(selected), selected[0].Name, cursors[5].Name)
	}
}
