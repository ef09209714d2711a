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

func verifyVoter(fileSystem vfs.FS, dataDirectory string) (Report, error) {
	copies, err := readStateCopies(fileSystem, dataDirectory)
	if err = cmp.Or(err, logstate.CheckFormat(fileSystem, dataDirectory)); err != nil {
		return Report{}, err
	}
	state := copies.getNewestRecord()
	logDirectory := filepath.Join(dataDirectory, LogDirectoryName)
	restored, err := loadOrigin(fileSystem, dataDirectory, &state)
	if err != nil {
		return Report{}, err
	}
	// A restored directory has no state files until a voter starts on it.
	isNewlyRestored := restored != (origin{}) && state.stateCounter == 0
	segments, err := segment.Verify(fileSystem, logDirectory, state.logBase, state.truncateFrom)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Report{}, err
	}
	addDamage := func(path, detail string) {
		segments.Damage = append(segments.Damage, segment.Damage{File: path, Detail: detail})
	}
	if err != nil && state.stateCounter > 0 {
		addDamage(logDirectory, "the log directory is missing")
	}
	if isNewlyRestored && segments.ClusterID.IsZero() && segments.LogPosition != restored.logPosition {
		addDamage(logDirectory, fmt.Sprintf("the log ends at batch %d, and was restored through batch %d", segments.LogPosition.Index, restored.logPosition.Index))
	}
	clusterID := cmp.Or(state.hardState.ClusterID, segments.ClusterID)
	expectedIndex, err := readSyncedIndex(fileSystem, dataDirectory, &state)
	if err != nil {
		return Report{}, err
	}
	// The next start replaces the checkpoints with the staged ones, of which some files may have moved already.
	_, err = vfs.ReadChecksummedFile(fileSystem, filepath.Join(dataDirectory, stagingDirectoryName, completeName))
	isInstalling := err == nil
	if !isNewlyRestored && (expectedIndex == 0 || expectedIndex != segments.LogPosition.Index) {
		// One of several voters can checkpoint committed batches that it has not stored. The synced index, if any, covers the start of each segment.
		hasWholeLog := len(state.voterNames) > 1 && (segments.HasOpenSegment || expectedIndex > 0 && !segments.MayLackEnd)
		if expectedIndex = max(expectedIndex, restored.logPosition.Index); !isInstalling && !hasWholeLog {
			expectedIndex = max(expectedIndex, findOwnCheckpointIndex(fileSystem, dataDirectory, clusterID, segments.LogPosition))
		}
		if segments.LacksNextSegment {
			expectedIndex = max(expectedIndex, segments.LogPosition.Index+1)
		}
	}
	if expectedIndex > segments.LogPosition.Index {
		segments.Damage = append(segments.Damage, segment.Damage{
			File: logDirectory, Range: segment.Range{First: segments.LogPosition.Index + 1, Last: expectedIndex},
			Detail: "the log ends before batches that other files of this directory record; it is an incomplete copy, or its voter stopped before it had stored them",
		})
	}
	for _, retained := range ListRetainedSegments(dataDirectory) {
		damage, err := retained.verifySegments()
		if err != nil {
			return Report{}, err
		}
		segments.Damage = append(segments.Damage, damage...)
	}
	if !isInstalling {
		if err := dedup.Verify(fileSystem, filepath.Join(dataDirectory, dedup.DirectoryName), addDamage); err != nil {
			return Report{}, err
		}
		verifyPrefixCoverage(fileSystem, dataDirectory, clusterID, state.logBase, addDamage)
	}
	if !clusterID.IsZero() || isNewlyRestored {
		logstate.Verify(fileSystem, dataDirectory, clusterID, addDamage)
	}
	for i := range copies {
		switch {
		case copies[i].isDamaged:
			addDamage(copies[i].path, "the state file fails verification")
		case copies[i].record.stateCounter == 0 && (state.stateCounter > 0 || !segments.ClusterID.IsZero() || segments.SegmentCount > 0 && state.logBase.Index == 0 && !isNewlyRestored):
			addDamage(copies[i].path, "the state file is missing or blank")
		}
	}
	stateID := state.hardState.ClusterID
	if segments.ClusterID = cmp.Or(segments.ClusterID, stateID); !stateID.IsZero() && stateID != segments.ClusterID {
		addDamage(logDirectory, fmt.Sprintf("the log belongs to cluster %v and the state files to cluster %v", segments.ClusterID, stateID))
	}
	report := newReport(service.RoleVoter, &segments)
	report.Name = state.name
	if index := findCheckpointIndex(fileSystem, dataDirectory, clusterID, segments.LogPosition); index > segments.LogPosition.Index && len(report.Damage) == 0 {
		report.UnstoredBatchCount = uint64(index - segments.LogPosition.Index)
	}
	return report, nil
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
