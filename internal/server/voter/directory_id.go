package voter

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/storage/directoryid"
)

const (
	skippedDirectoryCheckWarning = "--skip-directory-check is set, so this voter takes a file-level copy of its data directory for the original; " +
		"never start it on a copy, and remove the flag if the file system keeps inode numbers"
	copiedDirectoryWarning = "this data directory is a file-level copy, or its file system has changed the inode numbers, so it counts as a lost disk. " +
		"It keeps its log, and recovers from the other voters. If most voters have such a directory, put the originals back, " +
		"or make the copies a new cluster with `quorlog cluster fork`"
)

// directoryIdentity is the result of the directory check.
type directoryIdentity struct {
	id service.DirectoryID
	// wasCopied is true if this process has found a copy.
	wasCopied bool
}

// identify implements voterstore.Config.IdentifyDirectory.
func (d *directoryIdentity) identify(config member.Config, mustHaveID bool, recordCopy func() error) error {
	id, verdict, err := directoryid.Check(config.DataDirectory)
	switch {
	case err != nil:
		return fmt.Errorf("read the directory ID: %w", err)
	case verdict == directoryid.Matches || id != 0 && config.SkipsDirectoryCheck:
		d.id = id
		return nil
	case verdict == directoryid.Copied || mustHaveID:
		config.Logger.Warn(copiedDirectoryWarning, "data_directory", config.DataDirectory)
		// With the new ID first, a crash would leave a copy that passes the check.
		if err := recordCopy(); err != nil {
			return err
		}
		d.wasCopied = true
	}
	d.id, err = directoryid.Create(config.DataDirectory)
	return err
}

func (d *directoryIdentity) listWarnings(config member.Config, isVerified bool) (warnings []string) {
	if config.SkipsDirectoryCheck {
		warnings = append(warnings, skippedDirectoryCheckWarning)
	}
	if d.wasCopied && !isVerified {
		warnings = append(warnings, copiedDirectoryWarning)
	}
	return warnings
}
