package vfs

import (
	"errors"
	"fmt"
	"syscall"
)

// ErrWriteFailed is wrapped by the error of a write or sync that left the disk in an unknown
// state. It must not be retried: after a failed fsync Linux marks the pages clean, so a second
// fsync succeeds without writing them.
var ErrWriteFailed = errors.New("write failed and cannot be retried")

// normalizeError makes the other codes for a full disk match syscall.ENOSPC, and those for an
// unreadable sector syscall.EIO. Only the page cache reduces the block layer's codes to EIO: a
// direct read gets ENODATA for a medium error, and EILSEQ for a failed integrity check.
// ext4 and XFS report corrupt metadata with EBADMSG or EUCLEAN, which match syscall.EIO too.
func normalizeError(err error) error {
	switch {
	case errors.Is(err, syscall.EDQUOT):
		return fmt.Errorf("%w (%w)", err, syscall.ENOSPC)
	case errors.Is(err, syscall.ENODATA), errors.Is(err, syscall.EILSEQ):
		return fmt.Errorf("%w (%w)", err, syscall.EIO)
	case errors.Is(err, syscall.EBADMSG), errors.Is(err, syscall.EUCLEAN):
		return fmt.Errorf("%w (%w: the file system is corrupt and needs fsck)", err, syscall.EIO)
	case errors.Is(err, syscall.EOPNOTSUPP):
		return fmt.Errorf("%w; use a directory on ext4 or XFS", err)
	}
	return err
}

// WrapWriteFailure marks a non-nil err as ErrWriteFailed. The result never matches
// syscall.ENOSPC, which callers take as permission to retry.
func WrapWriteFailure(err error) error {
	switch {
	case err == nil, errors.Is(err, ErrWriteFailed):
		return err
	case errors.Is(err, syscall.ENOSPC):
		return fmt.Errorf("%w: %s", ErrWriteFailed, err.Error())
	}
	return fmt.Errorf("%w: %w", ErrWriteFailed, err)
}
