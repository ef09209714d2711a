// Package segmenttest has fixtures for tests of stored batches.
package segmenttest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// T is what the fixtures need of *testing.T and *rapid.T.
type T interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// Reader is a segment.Log or a segment.Cache.
type Reader interface {
	Read(from, through event.Index, maxBytes int) ([]event.Batch, error)
}

// RequireNoError fails the test if err is not nil.
func RequireNoError(t T, err error) {
	if err != nil {
		t.Helper()
		t.Fatalf("unexpected error: %v", err)
	}
}

// NewRandom returns a deterministic generator.
func NewRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// BuildBatch returns a batch with one event for each element of data. Timestamps repeat in threes.
func BuildBatch(previous event.LogPosition, term event.Term, commitIndex event.Index, data ...[]byte) event.Batch {
	appends := make([]event.Append, len(data))
	for i := range appends {
		request, err := event.NewAppend(fmt.Sprint(term, previous.Index, i), "", event.Event{Data: data[i]})
		if err != nil {
			panic(err)
		}
		appends[i] = request
	}
	return event.BuildBatch(previous, term, commitIndex, event.Timestamp(10+previous.Index/3*10), appends)
}

// ExtendLog returns a copy of log with count more batches of 0 to 3 events. Each reports all but
// its commitLag predecessors as committed. Sizes depend only on the index, so the records of
// different terms line up in a file.
func ExtendLog(log []event.Batch, term event.Term, count int, commitLag event.Index) []event.Batch {
	log = slices.Clone(log)
	for range count {
		logPosition := GetLogPosition(log)
		random := NewRandom(uint64(logPosition.Index))
		data := make([][]byte, random.IntN(4))
		for i := range data {
			data[i] = bytes.Repeat([]byte{'x'}, random.IntN(200))
		}
		log = append(log, BuildBatch(logPosition, term, logPosition.Index-min(logPosition.Index, commitLag), data...))
	}
	return log
}

// GetLogPosition describes the last of batches, or the empty log.
func GetLogPosition(batches []event.Batch) event.LogPosition {
	if len(batches) == 0 {
		return event.LogPosition{}
	}
	return batches[len(batches)-1].LogPosition()
}

// AreEqual reports whether two lists hold the same batches.
func AreEqual(first, second []event.Batch) bool {
	return slices.EqualFunc(first, second, func(a, b event.Batch) bool { return bytes.Equal(a, b) })
}

// RequireStored fails the test unless reader returns the consecutive batches of expected.
func RequireStored(t T, reader Reader, expected []event.Batch) {
	t.Helper()
	for len(expected) > 0 {
		batches, err := reader.Read(expected[0].Index(), GetLogPosition(expected).Index, 4096)
		if err != nil || len(batches) == 0 || len(batches) > len(expected) || !AreEqual(batches, expected[:len(batches)]) {
			t.Fatalf("Read(%d) returned %d batches that are not the expected ones, and error %v", expected[0].Index(), len(batches), err)
		}
		expected = expected[len(batches):]
	}
}

// ListPaths returns the sorted paths in directory that have extension.
func ListPaths(t T, fileSystem vfs.FS, directory, extension string) (paths []string) {
	t.Helper()
	names, err := fileSystem.List(directory)
	RequireNoError(t, err)
	for _, name := range names {
		if filepath.Ext(name) == extension {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths
}

// ReadFile returns the contents of path.
func ReadFile(t T, fileSystem vfs.FS, path string) []byte {
	t.Helper()
	contents, err := vfs.ReadFile(fileSystem, path)
	RequireNoError(t, err)
	return contents
}

// DamageBatch flips a bit in the header of a batch of the log in directory, and returns the file's path.
func DamageBatch(t T, memory *vfs.Memory, directory string, batch event.Batch) string {
	t.Helper()
	for _, path := range ListPaths(t, memory, directory, ".seg") {
		if position := bytes.Index(ReadFile(t, memory, path), batch); position >= 0 {
			RequireNoError(t, memory.FlipBit(path, int64(position+10)*8))
			return path
		}
	}
	t.Fatalf("no segment in %s holds batch %d", directory, batch.Index())
	return ""
}
