package dedup

import (
	"reflect"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func FuzzDecodeManifest(f *testing.F) {
	runs := []runDescriptor{{number: 1, salt: 2, entryCount: 300, boundPageCount: 1, entryPageCount: 2}}
	f.Add(manifest{key: Key{1, 2}, logPosition: event.LogPosition{Index: 3, EndOffset: 300}, runs: runs}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := decodeManifest(encoded)
		if err != nil {
			return
		}
		if again, err := decodeManifest(decoded.encode()); err != nil || !reflect.DeepEqual(again, decoded) {
			t.Fatalf("round trip gave %+v, %v, expected %+v", again, err, decoded)
		}
	})
}

// FuzzReadRun reads pages of arbitrary contents under valid checksums.
func FuzzReadRun(f *testing.F) {
	f.Add([]byte{0xff}, ^uint64(0), uint16(300))
	f.Add([]byte{1, 2, 3}, uint64(0), uint16(60_000))
	f.Fuzz(func(t *testing.T, pattern []byte, hash uint64, entryCount uint16) {
		descriptor := runDescriptor{entryCount: int(entryCount) + 1, boundPageCount: 1, entryPageCount: 2}
		contents := newPageBuffer(descriptor.getPageCount())
		for start := 0; len(pattern) > 0 && start < len(contents); start += len(pattern) {
			copy(contents[start:], pattern)
		}
		for i := range contents.getPageCount() {
			contents.getPage(i).writeChecksum(descriptor.salt, i)
		}
		files := directory{fs: vfs.NewMemory(), path: testDirectory}
		requireNoError(t, files.fs.MkdirAll(files.path))
		requireNoError(t, vfs.WriteFile(files.fs, files.getPath(formatRunName(descriptor.number)), contents))
		opened, err := files.loadRun(descriptor)
		requireNoError(t, err)
		_, err = opened.findOffsets(new(filePool), hash)
		requireNoError(t, err)
		_, err = newRunSource(opened, 0).appendNext(nil)
		requireNoError(t, err)
	})
}
