package localcluster

import (
	"fmt"
	"os"
	"os/exec"

	"github.com/quorlog/quorlog/internal/storage/directoryid"
)

// CopyDirectory copies the content of source into destination, which then fails a voter's directory check.
// It leaves the preallocated part of a segment unallocated, which os.CopyFS would write.
func CopyDirectory(destination, source string) error {
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	if output, err := exec.Command("cp", "--recursive", "--sparse=always", source+"/.", destination).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s to %s: %w: %s", source, destination, err, output)
	}
	return nil
}

// CloneDirectory imitates a block-level snapshot of a data directory, which keeps its directory ID.
func CloneDirectory(destination, source string) error {
	if err := CopyDirectory(destination, source); err != nil {
		return err
	}
	id, _, err := directoryid.Check(destination)
	if err != nil || id == 0 {
		return err
	}
	return directoryid.Write(destination, id)
}
