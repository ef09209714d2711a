package voter

import (
	"github.com/quorlog/quorlog/internal/storage/backup"
	"github.com/quorlog/quorlog/internal/storage/directoryid"
)

// adoptDirectory replaces the manifest of a backup or of a restore's output, which this voter's writes outdate, with a directory ID.
func adoptDirectory(directory string) error {
	if err := backup.RemoveManifest(directory); err != nil {
		return err
	}
	_, verdict, err := directoryid.Check(directory)
	if err == nil && verdict == directoryid.Absent {
		_, err = directoryid.Create(directory)
	}
	return err
}
