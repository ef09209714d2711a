package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// Damage is one finding of Verify.
type Damage struct {
	File string `json:"file"`
	// Range is zero if the file holds no batches.
	Range  Range  `json:"range,omitzero"`
	Detail string `json:"detail"`
}

// Report is the result of Verify.
type Report struct {
	IsCache   bool
	ClusterID event.ClusterID
	// SegmentCount and TotalBytes cover the segment files that exist.
	SegmentCount int
	TotalBytes   int64
	// LogPosition describes the last intact batch.
	LogPosition event.LogPosition
	Damage      []Damage
	// HasTornTail is true if a log ends with bytes that no record shows to have been synced and
	// that fail verification, as a crash leaves them.
	HasTornTail bool
	// IsTruncated is true if the file of a log's last segment ends within a record.
	IsTruncated bool
}

// Verify checks every checksum and the checksum chain of the log or cache in path, and writes nothing.
// base and truncateFrom are as in LogConfig, and zero for a cache.
func Verify(fileSystem vfs.FS, path string, base event.LogPosition, truncateFrom event.Index) (Report, error) {
	names, err := fileSystem.List(path)
	if err != nil {
		return Report{}, err
	}
	for _, suffix := range []string{logSuffix, cacheSuffix} {
		checker := verifier{directory: directory{fileSystem: fileSystem, path: path, suffix: suffix}, endIndex: maxIndex}
		segments, err := checker.parseNames(names)
		if err != nil {
			return Report{}, err
		}
		if truncateFrom > 0 {
			checker.endIndex, segments = truncateFrom, segments[:countSegmentsBefore(segments, truncateFrom)]
		}
		if segments = segments[countSegmentsThrough(segments, base):]; len(segments) > 0 {
			err := checker.verifySegments(base, segments)
			return checker.report, err
		}
	}
	return Report{LogPosition: base}, nil
}

type verifier struct {
	directory
	endIndex event.Index
	report   Report
}

func (v *verifier) addDamage(segment descriptor, damaged Range, detail string) {
	v.report.Damage = append(v.report.Damage, Damage{File: v.getSegmentPath(segment), Range: damaged, Detail: detail})
}

func (v *verifier) addMissingSegment(segment, next descriptor) {
	if gap := findGap(segment.previous, next.previous); !gap.isEmpty() && !v.isCache() {
		v.addDamage(segment, gap, "the segment file is missing")
	}
}

func (v *verifier) verifySegments(base event.LogPosition, segments []descriptor) error {
	v.report = Report{IsCache: v.isCache(), SegmentCount: len(segments)}
	if segments[0].previous.Index > base.Index {
		v.addMissingSegment(descriptor{previous: base}, segments[0])
	}
	for i, segment := range segments {
		if err := v.verifySegment(segment, segments[i+1:]); err != nil {
			return fmt.Errorf("verify %s: %w", v.getSegmentPath(segment), err)
		}
	}
	return nil
}

func (v *verifier) verifySegment(segment descriptor, later []descriptor) error {
	reader, err := v.openReader(segment, readMode{isSealed: true, isCold: true})
	if err != nil {
		return err
	}
	defer reader.close()
	if err := reader.dropCache(); err != nil {
		return err
	}
	result, err := summarizeSegment(reader, segment, v.endIndex, maxStrideBytes)
	if err != nil {
		return err
	}
	v.report.TotalBytes += reader.size
	v.report.LogPosition = result.index.end.logPosition
	v.checkClusterID(segment, result.header.clusterID)
	switch {
	case len(later) > 0 && v.report.LogPosition.Index < later[0].previous.Index && (v.isCache() || later[0].sequence > segment.sequence+1):
		defer v.addMissingSegment(descriptor{previous: v.report.LogPosition, sequence: segment.sequence + 1}, later[0])
	case len(later) > 0:
		result.checkEnd(segment, later[0].previous)
	case !v.isCache():
		v.separateTornTail(segment, &result)
		if v.report.IsTruncated, err = reader.endsWithinRecord(result.index.end.position); err != nil {
			return err
		}
	}
	for _, gap := range result.gaps {
		detail := "the batches fail verification or are missing"
		if gap.First == segment.getFirstIndex() && !result.header.isIntact {
			detail = "the segment header fails verification"
		}
		v.addDamage(segment, gap, detail)
	}
	if v.isCache() || len(later) > 0 {
		v.verifyIndexFile(segment)
	}
	if !v.isCache() && (len(later) > 0 || v.endIndex != maxIndex) {
		return nil
	}
	hasTrailingBytes, err := reader.hasNonZeroBytes(result.index.end.position)
	if hasTrailingBytes && v.isCache() {
		v.addDamage(segment, Range{}, fmt.Sprintf("the bytes after batch %d fail verification; the follower ignores them", v.report.LogPosition.Index))
	} else if hasTrailingBytes {
		v.report.HasTornTail = true
	}
	if err != nil || v.isCache() {
		return err
	}
	return v.checkTail(segment, reader, result.index.end)
}

// verifyIndexFile accepts a sparse index file that is missing or torn, because saveIndex is neither atomic nor durable.
func (v *verifier) verifyIndexFile(segment descriptor) {
	path := v.getIndexPath(segment)
	contents, err := vfs.ReadFile(v.fileSystem, path)
	if _, checksumErr := vfs.DecodeChecksummed(contents); errors.Is(err, syscall.EIO) || err == nil && checksumErr != nil && !isTornIndexFile(contents) {
		v.report.Damage = append(v.report.Damage, Damage{File: path, Detail: "the sparse index fails verification; the member rebuilds it from its segment"})
	}
}

// isTornIndexFile reports whether contents lack whole sectors: at the end, or as zeros.
func isTornIndexFile(contents []byte) bool {
	for sector := range slices.Chunk(contents, vfs.SectorBytes) {
		if countNonZeroBytes(sector) == 0 {
			return true
		}
	}
	payloadBytes := int64(len(contents) - len(vfs.EncodeChecksummed(nil)))
	return len(contents) == 0 || len(contents)%vfs.SectorBytes == 0 && int64(binary.LittleEndian.Uint32(contents)) > payloadBytes
}

// endsWithinRecord reports whether the file ends within its header, or within the record at position.
// No write leaves that, because a Log allocates the space first.
func (r *fileReader) endsWithinRecord(position int64) (bool, error) {
	header, err := r.readRange(position, minRecordBytes)
	if err != nil {
		return false, err
	}
	// length is 0 unless the header is intact.
	length, _ := parseRecordLength(header, position)
	return r.size-position < int64(length) || len(header) < minRecordBytes && countNonZeroBytes(header) > 0, nil
}

// checkTail reports the damage to a log's last segment that its contents, after end, would show as a torn write or as unused space.
func (v *verifier) checkTail(segment descriptor, reader *fileReader, end boundary) error {
	if reader.unreadableEnd > 0 {
		v.addDamage(segment, Range{}, fmt.Sprintf("the block at byte %d is unreadable, and may hold acknowledged batches", reader.unreadableEnd-vfs.BlockBytes))
		return nil
	}
	isDamaged, err := reader.hasDamagedRecord(end)
	if next := end.logPosition.Index + 1; isDamaged && !slices.ContainsFunc(v.report.Damage, func(damage Damage) bool { return damage.Range.Last >= next }) {
		v.addDamage(segment, Range{First: next, Last: next}, "the batch was written completely, and fails verification")
	}
	return err
}

func (v *verifier) checkClusterID(segment descriptor, clusterID event.ClusterID) {
	if v.report.ClusterID.IsZero() {
		v.report.ClusterID = clusterID
	} else if !clusterID.IsZero() && clusterID != v.report.ClusterID {
		v.addDamage(segment, Range{First: segment.getFirstIndex(), Last: max(segment.getFirstIndex(), v.report.LogPosition.Index)},
			fmt.Sprintf("the segment belongs to cluster %v and earlier ones to cluster %v", clusterID, v.report.ClusterID))
	}
}

// separateTornTail removes from a log's last segment the gaps that a torn write explains.
func (v *verifier) separateTornTail(segment descriptor, result *summary) {
	firstIndex := segment.getFirstIndex()
	if result.index.isEmpty() {
		result.addGap(Range{First: firstIndex, Last: firstIndex})
	}
	if i := result.findTornGap(firstIndex); i >= 0 {
		result.gaps, v.report.HasTornTail = result.gaps[:i], true
	}
}
