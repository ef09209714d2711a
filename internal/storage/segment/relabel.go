package segment

import (
	"errors"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// RelabelLog durably replaces parentID with clusterID in the segment headers of the closed log at path. It can be repeated.
// It leaves a damaged header to the repair, which writes the log's new ID.
func RelabelLog(fileSystem vfs.FS, path string, parentID, clusterID event.ClusterID) error {
	logDirectory := directory{fileSystem: fileSystem, path: path, suffix: logSuffix}
	segments, err := logDirectory.prepareDirectory()
	if err != nil {
		return err
	}
	for _, segment := range segments {
		stored, err := logDirectory.readSegmentHeader(segment)
		if err != nil {
			return err
		}
		// A killed process may have written the new ID without a sync.
		if stored.clusterID != parentID && stored.clusterID != clusterID {
			continue
		}
		if err := logDirectory.replaceHeader(segment, appendHeader(nil, clusterID, stored.salt)); err != nil {
			return err
		}
	}
	return nil
}

// replaceHeader copies a segment that has a second hard link, which belongs to a backup or to the original.
func (d directory) replaceHeader(segment descriptor, header []byte) error {
	file, err := vfs.OpenUnshared(d.fileSystem, d.getSegmentPath(segment))
	if err != nil {
		return err
	}
	return errors.Join(vfs.WriteAndSync(file, header, 0), file.Close())
}
