package segment

import (
	"reflect"
	"testing"

	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// FuzzSegmentFile replaces one file of a log, which must then serve nothing wrong and be repairable.
func FuzzSegmentFile(f *testing.F) {
	batches := ExtendLog(nil, 1, 10, 1)
	original, _ := writeTestLog(f, 1500, batches)
	paths := ListPaths(f, original, testDirectory, ".seg")
	for i := range paths {
		for _, path := range paths {
			f.Add(uint8(i), ReadFile(f, original, path))
		}
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, contents []byte) {
		memory := original.Clone()
		file, err := memory.Create(paths[int(fileIndex)%len(paths)])
		RequireNoError(t, err)
		RequireNoError(t, vfs.WriteAndSync(file, contents, 0))
		restoreLog(t, memory, 1500, batches, 2)
	})
}

func FuzzDecodeSparseIndex(f *testing.F) {
	_, log := writeTestLog(f, 4000, ExtendLog(nil, 1, 8, 0))
	f.Add(log.lastIndex.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if index, err := decodeSparseIndex(payload); err == nil {
			if decoded, err := decodeSparseIndex(index.encode()); err != nil || !reflect.DeepEqual(decoded, index) {
				t.Fatalf("%+v decodes as %+v, %v", index, decoded, err)
			}
		}
	})
}

func FuzzParseDescriptor(f *testing.F) {
	f.Add(descriptor{previous: GetLogPosition(ExtendLog(nil, 1, 8, 0)), sequence: 3}.formatName())
	f.Fuzz(func(t *testing.T, name string) {
		if parsed, isValid := parseDescriptor(name); isValid && (parsed.formatName() != name || parsed.getFirstIndex() == 0) {
			t.Fatalf("%q parses as %+v", name, parsed)
		}
	})
}
