package wire

import (
	"errors"
	"fmt"
)

// ErrUnsupportedFormat is wrapped by errors about data that another release wrote. Such data is
// not damaged, so callers must not truncate, repair or rebuild it.
var ErrUnsupportedFormat = errors.New("unsupported format")

// NewFormatError returns an ErrUnsupportedFormat with a description and the remedy.
func NewFormatError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s; use the quorlog release that wrote it, or a later one", ErrUnsupportedFormat, fmt.Sprintf(format, arguments...))
}

// CheckVersion records ErrUnsupportedFormat unless version, which was just read, is the expected one.
func (d *Decoder) CheckVersion(formatName string, version, expected uint32) {
	if d.err == nil && version != expected {
		d.err, d.remaining = NewFormatError("%s version is %d, expected %d", formatName, version, expected), nil
	}
}

// ReadVersion is CheckVersion for the next byte.
func (d *Decoder) ReadVersion(formatName string, expected uint8) {
	d.CheckVersion(formatName, uint32(d.ReadUint8()), uint32(expected))
}
