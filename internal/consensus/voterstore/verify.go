package voterstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// Report is the result of Verify.
type Report struct {
	Role service.Role `json:"role"`
	// Name is the voter's name, if a state file is intact.
	Name      string `json:"name,omitempty"`
	ClusterID string `json:"cluster_id,omitempty"`
	// SegmentCount and TotalBytes cover the segment files.
	SegmentCount int   `json:"segment_count"`
	TotalBytes   int64 `json:"total_bytes"`
	// LastIndex and EndOffset describe the last intact batch.
	LastIndex event.Index  `json:"last_index"`
	EndOffset event.Offset `json:"end_offset"`
	// HasTornTail is true if the log ends with an incomplete write. The voter removes it.
	HasTornTail bool `json:"has_torn_tail"`
	// UnstoredBatchCount counts the committed batches after LastIndex that the voter had not stored when it stopped. It fetches them at its next start.
	UnstoredBatchCount uint64 `json:"unstored_batch_count,omitempty"`
	// HasLostData is true if the voter knows that it has lost data, and had not recovered yet.
	HasLostData bool `json:"has_lost_data,omitempty"`
	// Damage is empty if the directory is intact.
	Damage []segment.Damage `json:"damage"`
}

// Verify checks every checksum and the checksum chain in the data directory of a stopped voter
// or follower, and writes nothing. Damage is part of the Report and not an error.
func Verify(fileSystem vfs.FS, dataDirectory string) (Report, error) {
	lock, err := lockDataDirectory(fileSystem, dataDirectory)
	if err != nil {
		return Report{}, err
	}
	defer lock.Close()
	names, err := fileSystem.List(dataDirectory)
	if err != nil {
		return Report{}, err
	}
	switch {
	case slices.ContainsFunc(names, func(name string) bool { return name == LogDirectoryName || slices.Contains(stateFileNames[:], name) }):
		return verifyVoter(fileSystem, dataDirectory)
	case slices.Contains(names, segment.CacheDirectoryName):
		segments, err := segment.Verify(fileSystem, filepath.Join(dataDirectory, segment.CacheDirectoryName), event.LogPosition{}, 0)
		return newReport(service.RoleFollower, &segments), err
	}
	segments, err := segment.Verify(fileSystem, dataDirectory, event.LogPosition{}, 0)
	if err == nil && !segments.IsCache {
		err = fmt.Errorf("%s holds neither a voter's log nor a follower's cache; name the directory that was given to --data-dir", dataDirectory)
	}
	return newReport(service.RoleFollower, &segments), err
}

func newReport(role service.Role, segments *segment.Report) Report {
	report := Report{
		Role:         role,
		SegmentCount: segments.SegmentCount,
		TotalBytes:   segments.TotalBytes,
		LastIndex:    segments.LogPosition.Index,
		EndOffset:    segments.LogPosition.EndOffset,
		HasTornTail:  segments.HasTornTail,
		Damage:       append([]segment.Damage{}, segments.Damage...),
	}
	if !segments.ClusterID.IsZero() {
		report.ClusterID = segments.ClusterID.String()
	}
	return report
}

// voterVerifier checks one voter's directory.
type voterVerifier struct {
	fileSystem vfs.FS
	directory  string
	state      stateRecord
	restored   origin
	segments   segment.Report
	clusterID  event.ClusterID
}

func (v *voterVerifier) addDamage(path, detail string) {
	v.segments.Damage = append(v.segments.Damage, segment.Damage{File: path, Detail: detail})
}

// isNewlyRestored is true for the output of a restore, which has no state files until a voter starts on it.
func (v *voterVerifier) isNewlyRestored() bool {
	return v.restored != (origin{}) && v.state.stateCounter == 0
}

func verifyVoter(fileSystem vfs.FS, dataDirectory string) (Report, error) {
	copies, err := readStateCopies(fileSystem, dataDirectory)
	if err = cmp.Or(err, logstate.CheckFormat(fileSystem, dataDirectory)); err != nil {
		return Report{}, err
	}
	v := &voterVerifier{fileSystem: fileSystem, directory: dataDirectory, state: copies.getNewestRecord()}
	if v.restored, err = loadOrigin(fileSystem, dataDirectory, &v.state); err != nil {
		return Report{}, err
	}
	if err := v.verifyLog(); err != nil {
		return Report{}, err
	}
	if err := v.verifyOtherFiles(); err != nil {
		return Report{}, err
	}
	needsState := v.state.stateCounter > 0 || !v.segments.ClusterID.IsZero() || v.segments.SegmentCount > 0 && v.state.logBase.Index == 0 && !v.isNewlyRestored()
	for i := range copies {
		switch {
		case copies[i].isDamaged:
			v.addDamage(copies[i].path, "the state file fails verification")
		case copies[i].record.stateCounter == 0 && needsState:
			v.addDamage(copies[i].path, "the state file is missing or blank")
		}
	}
	v.segments.ClusterID = cmp.Or(v.segments.ClusterID, v.clusterID)
	report := newReport(service.RoleVoter, &v.segments)
	report.Name, report.HasLostData = v.state.name, v.state.hardState.HasLostData
	if index := findCheckpointIndex(fileSystem, dataDirectory, v.clusterID, v.segments.LogPosition); index > report.LastIndex && len(report.Damage) == 0 {
		report.UnstoredBatchCount = uint64(index - report.LastIndex)
	}
	return report, nil
}

// verifyLog sets segments and clusterID.
func (v *voterVerifier) verifyLog() (err error) {
	logDirectory := filepath.Join(v.directory, LogDirectoryName)
	v.segments, err = segment.Verify(v.fileSystem, logDirectory, v.state.logBase, v.state.truncateFrom)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err != nil && v.state.stateCounter > 0 {
		v.addDamage(logDirectory, "the log directory is missing")
	}
	last, logID, stateID := v.segments.LogPosition, v.segments.ClusterID, v.state.hardState.ClusterID
	if v.clusterID = cmp.Or(stateID, logID); !logID.IsZero() && logID != v.clusterID {
		v.addDamage(logDirectory, fmt.Sprintf("the log belongs to cluster %v and the state files to cluster %v", logID, stateID))
	}
	end, err := computeExpectedEnd(v.fileSystem, v.directory, &v.state, v.clusterID, last)
	// A voter that has recorded this end has replaced the restored log, as after it joined another cluster.
	if !v.isNewlyRestored() && (end.storedIndex == 0 || end.storedIndex != last.Index) {
		end.storedIndex = max(end.storedIndex, v.restored.logPosition.Index)
	}
	switch {
	case v.isNewlyRestored() && logID.IsZero() && last != v.restored.logPosition:
		v.addDamage(logDirectory, fmt.Sprintf("the log ends at batch %d, and was restored through batch %d", last.Index, v.restored.logPosition.Index))
	case end.storedIndex > last.Index:
		v.segments.Damage = append(v.segments.Damage, segment.Damage{
			File: logDirectory, Range: segment.Range{First: last.Index + 1, Last: end.storedIndex},
			Detail: "the log ends before batches that its voter had stored, as an incomplete copy does",
		})
	case v.segments.IsTruncated && findCheckpointIndex(v.fileSystem, v.directory, v.clusterID, last) > last.Index:
		v.addDamage(logDirectory, "the last segment file ends within a batch, as that of an incomplete copy does")
	}
	return err
}

func (v *voterVerifier) verifyOtherFiles() error {
	for _, retained := range ListRetainedSegments(v.directory) {
		damage, err := retained.verifySegments()
		if err != nil {
			return err
		}
		v.segments.Damage = append(v.segments.Damage, damage...)
	}
	// The next start replaces the checkpoints with the staged ones, of which some files may have moved already.
	if _, err := vfs.ReadChecksummedFile(v.fileSystem, filepath.Join(v.directory, stagingDirectoryName, completeName)); err != nil {
		if err := dedup.Verify(v.fileSystem, filepath.Join(v.directory, dedup.DirectoryName), v.addDamage); err != nil {
			return err
		}
		verifyPrefixCoverage(v.fileSystem, v.directory, v.clusterID, v.state.logBase, v.addDamage)
	}
	if !v.clusterID.IsZero() || v.isNewlyRestored() {
		logstate.Verify(v.fileSystem, v.directory, v.clusterID, v.addDamage)
	}
	return nil
}

// verifyPrefixCoverage reports the checkpoints that do not cover the removed prefix of the log, which ends at base.
// A missing one fails no checksum.
func verifyPrefixCoverage(fileSystem vfs.FS, dataDirectory string, clusterID event.ClusterID, base event.LogPosition, addDamage func(path, detail string)) {
	// To make room for the copy of a checkpoint, a voter deletes its index, and segments that its own checkpoints do not cover.
	if _, err := vfs.ReadFile(fileSystem, filepath.Join(dataDirectory, stagingDirectoryName, incompleteName)); err == nil {
		return
	}
	detail := fmt.Sprintf("it is missing or ends before offset %d, where the log starts; the voter rebuilds it", base.EndOffset)
	if machine, err := logstate.ReadCheckpoint(fileSystem, dataDirectory, clusterID); err == nil && machine.LogPosition().Index < base.Index {
		addDamage(filepath.Join(dataDirectory, logstate.CheckpointFileName), detail)
	}
	indexDirectory := filepath.Join(dataDirectory, dedup.DirectoryName)
	if requestIDs, err := dedup.ReadCheckpoint(fileSystem, indexDirectory); err == nil && requestIDs.LogPosition.EndOffset < base.EndOffset {
		addDamage(indexDirectory, detail)
	}
}
