package vfs

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
	"testing"
)

func TestEquivalentErrorCodesMatch(t *testing.T) {
	for actual, expected := range map[error]error{syscall.EDQUOT: syscall.ENOSPC, syscall.ENODATA: syscall.EIO, syscall.EILSEQ: syscall.EIO,
		syscall.EBADMSG: syscall.EIO, syscall.EUCLEAN: syscall.EIO, io.EOF: io.EOF} {
		err := normalizeError(&fs.PathError{Err: actual})
		if !errors.Is(err, actual) || !errors.Is(err, expected) {
			t.Errorf("%v became %v, expected a match of %v", actual, err, expected)
		}
		if errors.Is(WrapWriteFailure(err), syscall.ENOSPC) {
			t.Errorf("a sync that fails with %v can be retried", actual)
		}
	}
}
