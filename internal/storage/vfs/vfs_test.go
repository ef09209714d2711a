package vfs_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func requireContents(t *testing.T, fileSystem vfs.FS, path, expected string) {
	t.Helper()
	if actual := string(ReadFile(t, fileSystem, path)); actual != expected {
		t.Fatalf("%s holds %q, expected %q", path, actual, expected)
	}
}

// createDurableFile returns a new file system with contents in /file.
func createDurableFile(t *testing.T, contents string) (*vfs.Memory, vfs.File) {
	memory := vfs.NewMemory()
	file, err := memory.Create("/file")
	RequireNoError(t, err)
	RequireNoError(t, errors.Join(vfs.WriteAndSync(file, []byte(contents), 0), memory.SyncDirectory("/")))
	return memory, file
}

func TestOSAndMemoryAgree(t *testing.T) {
	for name, fileSystem := range map[string]vfs.FS{"OS": vfs.OS, "Memory": vfs.NewMemory()} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir() + "/root"
			_, err := fileSystem.Create(root + "/old")
			requireError(t, err, fs.ErrNotExist)
			RequireNoError(t, fileSystem.MkdirAll(root+"/child"))
			file, err := fileSystem.Create(root + "/old")
			RequireNoError(t, err)
			RequireNoError(t, errors.Join(vfs.WriteAndSync(file, []byte("abcd"), 1), file.Truncate(3), file.Allocate(5), file.Allocate(2),
				file.StartWriteback(0, 5), file.StartRead(0, 5), file.DisableReadahead(), vfs.SyncAndDropCache(file), vfs.RenameDurably(fileSystem, root+"/old", root+"/new")))
			requireContents(t, fileSystem, root+"/new", "\x00ab\x00\x00")
			if names, err := fileSystem.List(root); err != nil || !slices.Equal(names, []string{"child", "new"}) {
				t.Fatalf("List = %v, %v", names, err)
			}
			RequireNoError(t, fileSystem.Remove(root+"/new"))
			requireError(t, fileSystem.Remove(root+"/new"), fs.ErrNotExist)
			if length, err := file.ReadAt(make([]byte, 9), 1); length != 4 || !errors.Is(err, io.EOF) {
				t.Fatalf("ReadAt of a removed file = %d, %v", length, err)
			}
			RequireNoError(t, file.Close())
			for range 2 {
				lock, err := fileSystem.Lock(root)
				RequireNoError(t, err)
				_, err = fileSystem.Lock(root)
				requireError(t, err, vfs.ErrLocked)
				RequireNoError(t, lock.Close())
			}
			if freeBytes, err := fileSystem.GetFreeBytes(root); err != nil || freeBytes <= 0 {
				t.Fatalf("GetFreeBytes = %d, %v", freeBytes, err)
			}
		})
	}
}

func TestCrashKeepsEverySubsetOfSectorsDeterministically(t *testing.T) {
	memory, file := createDurableFile(t, strings.Repeat("o", 3*vfs.SectorBytes))
	_, err := file.WriteAt(bytes.Repeat([]byte("n"), 3*vfs.SectorBytes), 0)
	RequireNoError(t, errors.Join(err, vfs.WriteFile(memory, "/other", []byte("x"))))
	outcomes := map[string]bool{}
	for seed := range uint64(300) {
		first, second := memory.Clone(), memory.Clone()
		first.Crash(NewRandom(seed))
		second.Crash(NewRandom(seed))
		outcome := string(ReadFile(t, first, "/file"))
		requireContents(t, second, "/file", outcome)
		outcomes[outcome] = true
	}
	if len(outcomes) != 8 {
		t.Fatalf("3 sectors gave %d outcomes", len(outcomes))
	}
	memory.Kill()
	requireError(t, file.Sync(), fs.ErrClosed)
}

func TestFailedSyncLeavesDataOnlyInThePageCache(t *testing.T) {
	memory, file := createDurableFile(t, "old")
	_, err := file.WriteAt([]byte("new"), 0)
	RequireNoError(t, err)
	memory.SetFaultHook(func(vfs.Operation, string) error { return syscall.EIO })
	requireError(t, file.Sync(), syscall.EIO)
	memory.SetFaultHook(nil)
	RequireNoError(t, file.Sync())
	requireContents(t, memory, "/file", "new")
	RequireNoError(t, file.DropCache(0, 0))
	requireContents(t, memory, "/file", "old")
}

func TestFullDiskAcceptsOnlyOverwrites(t *testing.T) {
	memory, file := createDurableFile(t, "old")
	memory.SetCapacity(0)
	RequireNoError(t, vfs.WriteAndSync(file, []byte("new"), 0))
	requireError(t, vfs.WriteAndSync(file, []byte("more"), 0), syscall.ENOSPC)
	requireError(t, file.Allocate(4), syscall.ENOSPC)
}

func TestChecksummedFileIsReplacedAtomically(t *testing.T) {
	memory := vfs.NewMemory()
	oldPayload, newPayload := bytes.Repeat([]byte("o"), 2000), bytes.Repeat([]byte("n"), 2000)
	RequireNoError(t, vfs.WriteChecksummedFile(memory, "/file", oldPayload))
	requireAfterCrash := func(allowed ...string) {
		for seed := range uint64(30) {
			image := memory.Clone()
			image.Crash(NewRandom(seed))
			if payload, err := vfs.ReadChecksummedFile(image, "/file"); err != nil || !slices.Contains(allowed, string(payload)) {
				t.Fatalf("seed %d: read %.10q and %v", seed, payload, err)
			}
		}
	}
	memory.SetFaultHook(func(vfs.Operation, string) error {
		requireAfterCrash(string(oldPayload), string(newPayload))
		return nil
	})
	RequireNoError(t, vfs.WriteChecksummedFile(memory, "/file", newPayload))
	memory.SetFaultHook(nil)
	requireAfterCrash(string(newPayload))
	RequireNoError(t, memory.FlipBit("/file", 99))
	_, err := vfs.ReadChecksummedFile(memory, "/file")
	requireError(t, err, vfs.ErrCorrupt)
}

func FuzzDecodeChecksummed(f *testing.F) {
	f.Add(vfs.EncodeChecksummed([]byte("payload")))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if payload, err := vfs.DecodeChecksummed(contents); err == nil && !bytes.HasPrefix(contents, vfs.EncodeChecksummed(payload)) {
			t.Fatalf("%x decodes as %x", contents, payload)
		}
	})
}
