package problem

import (
	"errors"
	"fmt"
)

// trimmedPrefix begins a Detail. Clients parse it, so it is part of the protocol.
const trimmedPrefix = "the log starts at offset %d"

// NewTrimmed returns the error of a read before startOffset.
func NewTrimmed(startOffset uint64) error {
	return Errorf(Trimmed, trimmedPrefix+", and a trim has removed the earlier events; read from that offset", startOffset)
}

// GetStartOffset returns the argument of the NewTrimmed that err came from, also in another process.
func GetStartOffset(err error) (startOffset uint64, isTrimmed bool) {
	converted, ok := errors.AsType[*Error](err)
	if !ok || converted.Code != Trimmed {
		return 0, false
	}
	_, err = fmt.Sscanf(converted.Detail, trimmedPrefix, &startOffset)
	return startOffset, err == nil
}

// trimmedKeyFormat is a whole Detail, and also part of the protocol.
const trimmedKeyFormat = trimmedPrefix + ", and a trim has removed the key's newest event, which had version %d"

// NewTrimmedKey is NewTrimmed for a read of a versioned key's newest event.
func NewTrimmedKey(startOffset, version uint64) error {
	return Errorf(Trimmed, trimmedKeyFormat, startOffset, version)
}

// GetTrimmedVersion returns the version of the NewTrimmedKey that err came from, also in another process, or 0.
func GetTrimmedVersion(err error) (version uint64) {
	if converted, ok := errors.AsType[*Error](err); ok && converted.Code == Trimmed {
		_, _ = fmt.Sscanf(converted.Detail, trimmedKeyFormat, new(uint64), &version) // Another detail leaves version 0.
	}
	return version
}
