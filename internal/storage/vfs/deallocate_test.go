package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

const testFileBytes = 3 * deallocationStepBytes

func createLargeFile(t *testing.T) *os.File {
	file, err := os.Create(filepath.Join(t.TempDir(), "removed"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	if err := file.Truncate(testFileBytes); err != nil {
		t.Fatal(err)
	}
	return file
}

func requireFileSize(t *testing.T, getInfo func() (fs.FileInfo, error), expected int64) {
	t.Helper()
	if info, err := getInfo(); err != nil {
		t.Fatal(err)
	} else if info.Size() != expected {
		t.Fatalf("the file has %d bytes, expected %d", info.Size(), expected)
	}
}

func TestDeallocationLeavesReachableFilesIntact(t *testing.T) {
	opened, linked, retained := createLargeFile(t), createLargeFile(t), createLargeFile(t)
	reader, err := os.Open(opened.Name())
	linkPath := linked.Name() + ".link"
	if err := errors.Join(err, os.Link(linked.Name(), linkPath), opened.Close(), linked.Close(), retained.Close()); err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	paced := NewPacedOS(func(int) {}).(*pacedOS)
	err = DeallocateGradually(paced, []string{opened.Name(), linked.Name(), retained.Name(), linkPath + ".missing"}, func() error {
		return errors.Join(os.Remove(opened.Name()), os.Remove(linked.Name()), fs.ErrPermission)
	})
	if !errors.Is(err, fs.ErrPermission) {
		t.Fatalf("error is %v, expected that of remove", err)
	}
	if err := paced.slots.Acquire(t.Context(), maxGradualFileCount); err != nil {
		t.Fatal(err)
	}
	paced.slots.Release(maxGradualFileCount)
	requireFileSize(t, reader.Stat, testFileBytes)
	for _, path := range []string{linkPath, retained.Name()} {
		requireFileSize(t, func() (fs.FileInfo, error) { return os.Stat(path) }, testFileBytes)
	}
}

func TestUnreachableFileShrinksByOneStep(t *testing.T) {
	file := createLargeFile(t)
	freeBytes, err := OS.GetFreeBytes(filepath.Dir(file.Name()))
	if err := errors.Join(err, os.Remove(file.Name())); err != nil {
		t.Fatal(err)
	}
	if freeBytes < 2*minGradualFreeBytes {
		t.Skipf("the disk has only %d free bytes", freeBytes)
	}
	shrinkRemovedFile(int(file.Fd()))
	requireFileSize(t, file.Stat, testFileBytes-deallocationStepBytes)
}
