// Package directoryid tells a data directory from a file-level copy of it.
//
// DIRECTORY/directory-id is one line of text:
//
//	ID in hexadecimal | space | inode number | space | birth time in nanoseconds, or 0 | space | the directory's inode number | newline
//
// The inode number and birth time are those of that file itself. cp, tar, rsync and a move across file systems change
// them. A rename, a remount and a block-level snapshot do not, so a match proves nothing about freshness.
// A hard link, as `cp -al` makes, keeps both. While the file has several links, the directory's inode number shows the original.
package directoryid

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// FileName is the name of the file within a data directory.
const FileName = "directory-id"

const lineFormat = "%016x %d %d %d\n"

// Verdict is the result of Check.
type Verdict int

// The verdicts.
const (
	// Absent means an empty directory, or one that no release with directory IDs has opened.
	Absent Verdict = iota
	// Matches means that the file is the one that Create wrote, or a block-level image of it.
	Matches
	// Copied means that the file is a copy, or is damaged.
	Copied
)

type fileIdentity struct {
	inode uint64
	// birthTime is in nanoseconds since 1970, and 0 on a file system that stores none.
	birthTime int64
	// directoryInode is compared only if isLinked, because overlayfs does not keep it.
	directoryInode uint64
	isLinked       bool
}

func readFileIdentity(path string) (fileIdentity, error) {
	var status, directoryStatus unix.Statx_t
	if err := cmp.Or(
		unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_NLINK, &status),
		unix.Statx(unix.AT_FDCWD, filepath.Dir(path), 0, unix.STATX_INO, &directoryStatus),
	); err != nil {
		return fileIdentity{}, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	identity := fileIdentity{inode: status.Ino, directoryInode: directoryStatus.Ino, isLinked: status.Nlink > 1}
	if status.Mask&unix.STATX_BTIME != 0 {
		identity.birthTime = status.Btime.Sec*int64(time.Second) + int64(status.Btime.Nsec)
	}
	return identity, nil
}

// Check returns the ID that directory stores, which is zero if the file is absent or damaged. It writes nothing.
func Check(directory string) (service.DirectoryID, Verdict, error) {
	path := filepath.Join(directory, FileName)
	line, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, Absent, nil
	} else if err != nil {
		return 0, Copied, err
	}
	var id uint64
	var stored fileIdentity
	if fieldCount, _ := fmt.Sscanf(string(line), lineFormat, &id, &stored.inode, &stored.birthTime, &stored.directoryInode); fieldCount != 4 || id == 0 {
		return 0, Copied, nil
	}
	actual, err := readFileIdentity(path)
	hasBirthTimes := stored.birthTime != 0 && actual.birthTime != 0
	isLinkedCopy := actual.isLinked && actual.directoryInode != stored.directoryInode
	if err != nil || isLinkedCopy || actual.inode != stored.inode || hasBirthTimes && actual.birthTime != stored.birthTime {
		return service.DirectoryID(id), Copied, err
	}
	return service.DirectoryID(id), Matches, nil
}

// Create atomically and durably gives directory a new random ID. The caller must hold the directory's lock.
func Create(directory string) (service.DirectoryID, error) {
	id := service.DirectoryID(1 + rand.Uint64N(math.MaxUint64))
	return id, Write(directory, id)
}

// Write is Create with a given ID. With the ID of a copy, it imitates a block-level clone.
func Write(directory string, id service.DirectoryID) error {
	path := filepath.Join(directory, FileName)
	file, err := vfs.OS.Create(path + vfs.TemporarySuffix)
	if err != nil {
		return err
	}
	identity, err := readFileIdentity(path + vfs.TemporarySuffix)
	if err == nil {
		err = vfs.WriteAndSync(file, fmt.Appendf(nil, lineFormat, uint64(id), identity.inode, identity.birthTime, identity.directoryInode), 0)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return vfs.RenameDurably(vfs.OS, path+vfs.TemporarySuffix, path)
}
