package directoryid

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectVerdict(t *testing.T, directory string, expectedID service.DirectoryID, expected Verdict) {
	t.Helper()
	if id, verdict, err := Check(directory); id != expectedID || verdict != expected || err != nil {
		t.Errorf("Check(%s) = %v, %v, %v, expected %v, %v", directory, id, verdict, err, expectedID, expected)
	}
}

func TestOnlyACopyOrDamageChangesTheVerdict(t *testing.T) {
	original, renamed, duplicate := t.TempDir(), filepath.Join(t.TempDir(), "renamed"), t.TempDir()
	expectVerdict(t, original, 0, Absent)
	id, err := Create(original)
	requireNoError(t, err)
	expectVerdict(t, original, id, Matches)

	requireNoError(t, os.Rename(original, renamed))
	expectVerdict(t, renamed, id, Matches)

	linked := t.TempDir()
	requireNoError(t, os.Link(filepath.Join(renamed, FileName), filepath.Join(linked, FileName)))
	expectVerdict(t, linked, id, Copied)
	expectVerdict(t, renamed, id, Matches)

	requireNoError(t, os.CopyFS(duplicate, os.DirFS(renamed)))
	expectVerdict(t, duplicate, id, Copied)
	requireNoError(t, Write(duplicate, id))
	expectVerdict(t, duplicate, id, Matches)

	requireNoError(t, os.Truncate(filepath.Join(duplicate, FileName), 10))
	expectVerdict(t, duplicate, 0, Copied)
	newID, err := Create(duplicate)
	if requireNoError(t, err); newID == id {
		t.Errorf("Create repeated the ID %v", id)
	}
	expectVerdict(t, duplicate, newID, Matches)
}
