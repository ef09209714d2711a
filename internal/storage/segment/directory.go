package segment

import (
	"fmt"
	"path/filepath"
	"sort"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	logSuffix          = ".seg"
	cacheSuffix        = ".cache"
	indexDirectoryName = "sparse-index"
)

// descriptor is what a segment's file name says. The first index is decimal and the rest is
// hexadecimal:
//
//	FIRST_INDEX-SEQUENCE-TERM-END_OFFSET-TIMESTAMP-CHECKSUM.seg
//
// With the log position in the name, a lookup opens one file, and a sealed segment is verified against
// its successor's name even if the successor's contents are destroyed.
type descriptor struct {
	// previous is the log position of the log before the segment.
	previous event.LogPosition
	// sequence counts segments from 0. A skipped number is a hint that a file is missing.
	sequence uint64
}

func (d descriptor) getFirstIndex() event.Index { return d.previous.Index + 1 }

func (d descriptor) formatName() string {
	return fmt.Sprintf("%020d-%x-%x-%x-%x-%x", d.getFirstIndex(), d.sequence,
		d.previous.Term, d.previous.EndOffset, uint64(d.previous.Timestamp), d.previous.Checksum)
}

func parseDescriptor(name string) (parsed descriptor, isValid bool) {
	var values [6]uint64
	fields := strings.Split(name, "-")
	if len(fields) != len(values) {
		return descriptor{}, false
	}
	base := 10
	for i, field := range fields {
		value, err := strconv.ParseUint(field, base, 64)
		if err != nil {
			return descriptor{}, false
		}
		values[i], base = value, 16
	}
	parsed = descriptor{sequence: values[1], previous: event.LogPosition{
		Index:     event.Index(values[0] - 1),
		Term:      event.Term(values[2]),
		EndOffset: event.Offset(values[3]),
		Timestamp: event.Timestamp(values[4]),
		Checksum:  event.Checksum(values[5]),
	}}
	return parsed, values[0] > 0 && parsed.formatName() == name
}

// countSegmentsBefore returns how many of the sorted segments start below index.
func countSegmentsBefore(segments []descriptor, index event.Index) int {
	return sort.Search(len(segments), func(i int) bool { return segments[i].getFirstIndex() >= index })
}

// directory locates the files of one Log or Cache.
type directory struct {
	// hasReadError, unless it is nil, is set when a reader replaces an unreadable block.
	hasReadError *atomic.Bool
	fileSystem   vfs.FS
	path         string
	suffix       string
}

func (d directory) isCache() bool { return d.suffix == cacheSuffix }

func (d directory) getSegmentPath(segment descriptor) string {
	return filepath.Join(d.path, segment.formatName()+d.suffix)
}

func (d directory) getIndexPath(segment descriptor) string {
	return filepath.Join(d.path, indexDirectoryName, fmt.Sprintf("%020d.idx", segment.getFirstIndex()))
}

// prepareDirectory creates the directory, removes temporary files and lists the segments.
func (d directory) prepareDirectory() ([]descriptor, error) {
	if err := d.fileSystem.MkdirAll(filepath.Join(d.path, indexDirectoryName)); err != nil {
		return nil, err
	}
	names, err := d.fileSystem.List(d.path)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if strings.HasSuffix(name, vfs.TemporarySuffix) {
			if err := d.fileSystem.Remove(filepath.Join(d.path, name)); err != nil {
				return nil, err
			}
		}
	}
	return d.parseNames(names)
}

func (d directory) parseNames(sortedNames []string) ([]descriptor, error) {
	segments := make([]descriptor, 0, len(sortedNames))
	for _, name := range sortedNames {
		stem, isSegment := strings.CutSuffix(name, d.suffix)
		if !isSegment {
			continue
		}
		segment, isValid := parseDescriptor(stem)
		if !isValid {
			return nil, fmt.Errorf("%q in %s is not a valid segment name; restore its name or move it away", name, d.path)
		}
		if !d.isCache() && len(segments) > 0 && segments[len(segments)-1].getFirstIndex() == segment.getFirstIndex() {
			return nil, fmt.Errorf("two segments in %s start at index %d; do not mix files from different directories or backups",
				d.path, segment.getFirstIndex())
		}
		segments = append(segments, segment)
	}
	return segments, nil
}

func (d directory) removeSegment(segment descriptor) error {
	if err := vfs.RemoveIfExists(d.fileSystem, d.getIndexPath(segment)); err != nil {
		return err
	}
	return vfs.RemoveIfExists(d.fileSystem, d.getSegmentPath(segment))
}
