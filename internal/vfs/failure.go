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
