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
		file, err := fileSystem.OpenReadWrite(logDirectory.getSegmentPath(segment))
		if err != nil {
			return err
		}
		if err := errors.Join(vfs.WriteAndSync(file, appendHeader(nil, clusterID, stored.salt), 0), file.Close()); err != nil {
			return err
		}
	}
	return nil
}
