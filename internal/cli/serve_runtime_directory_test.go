package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestRuntimeDirectoryIsStableUniqueAndPrivate(t *testing.T) {
	root := t.TempDir()
	prepareDirectory := func(dataDirectory string) string {
		directory, err := prepareRuntimeDirectory(root, dataDirectory)
		if err != nil {
			t.Fatal(err)
		}
		return directory
	}
	first, repeated, other := prepareDirectory("/a/data"), prepareDirectory("/a/data"), prepareDirectory("/b/data")
	if first != repeated || first == other {
		t.Errorf("got %s, %s and %s; expected only the first two to be equal", first, repeated, other)
	}
	if err := os.Chmod(filepath.Dir(first), 0o777); err != nil {
		t.Fatal(err)
	}
	_, err := prepareRuntimeDirectory(root, "/a/data")
	requireErrorContains(t, err, "only user")
}
