// Package wire has the primitives that every disk and wire format is built from.
//
// Fixed-width integers are little-endian. Variable-width integers are unsigned LEB128 in
// their shortest form. Byte strings are a variable-width length followed by the bytes.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"
)

// ErrMalformed is wrapped by every decoding error other than ErrUnsupportedFormat.
var ErrMalformed = errors.New("malformed encoding")

// Encoder appends values to Buffer. The zero value is ready to use.
type Encoder struct {
	Buffer []byte
}

// PutUint8 appends one byte.
func (e *Encoder) PutUint8(value uint8) { e.Buffer = append(e.Buffer, value) }

// PutBool appends 1 for true and 0 for false.
func (e *Encoder) PutBool(value bool) {
	if value {
		e.PutUint8(1)
	} else {
		e.PutUint8(0)
	}
}

// PutUint32 appends four bytes.
func (e *Encoder) PutUint32(value uint32) {
	e.Buffer = binary.LittleEndian.AppendUint32(e.Buffer, value)
}

// PutUint64 appends eight bytes.
func (e *Encoder) PutUint64(value uint64) {
	e.Buffer = binary.LittleEndian.AppendUint64(e.Buffer, value)
}

// PutUvarint appends a variable-width integer.
func (e *Encoder) PutUvarint(value uint64) { e.Buffer = binary.AppendUvarint(e.Buffer, value) }

// PutRaw appends value without a length prefix.
func (e *Encoder) PutRaw(value []byte) { e.Buffer = append(e.Buffer, value...) }

// PutBytes appends value with a length prefix.
func (e *Encoder) PutBytes(value []byte) {
	e.PutUvarint(uint64(len(value)))
	e.PutRaw(value)
}

// PutString appends value with a length prefix.
func (e *Encoder) PutString(value string) {
	e.PutUvarint(uint64(len(value)))
	e.Buffer = append(e.Buffer, value...)
}

// Decoder reads values from a buffer. After the first error every read returns the zero
// value, so callers check Err or Finish once.
type Decoder struct {
	remaining []byte
	err       error
}

// NewDecoder returns a Decoder whose byte slice results alias buffer.
func NewDecoder(buffer []byte) *Decoder { return &Decoder{remaining: buffer} }

// Failf records a decoding error unless one is already recorded.
func (d *Decoder) Failf(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
		d.remaining = nil
	}
}

// Err returns the first decoding error.
func (d *Decoder) Err() error { return d.err }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.remaining) }

// GetRemaining returns the unread bytes, and does not consume them.
func (d *Decoder) GetRemaining() []byte { return d.remaining }

// Finish returns the first decoding error, or an error if unread bytes remain.
func (d *Decoder) Finish() error {
	if len(d.remaining) > 0 {
		d.Failf("%d trailing bytes", len(d.remaining))
	}
	return d.err
}

// ReadRaw returns the next length bytes without copying them.
func (d *Decoder) ReadRaw(length int) []byte {
	if length < 0 || length > len(d.remaining) {
		d.Failf("expected %d bytes, found %d", length, len(d.remaining))
		return nil
	}
	value := d.remaining[:length:length]
	d.remaining = d.remaining[length:]
	return value
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if value := d.ReadRaw(1); value != nil {
		return value[0]
	}
	return 0
}

// ReadBool reads one byte, which must be 0 or 1.
func (d *Decoder) ReadBool() bool {
	value := d.ReadUint8()
	if value > 1 {
		d.Failf("boolean has value %d", value)
	}
	return value == 1
}

// ReadUint32 reads four bytes.
func (d *Decoder) ReadUint32() uint32 {
	if value := d.ReadRaw(4); value != nil {
		return binary.LittleEndian.Uint32(value)
	}
	return 0
}

// ReadUint64 reads eight bytes.
func (d *Decoder) ReadUint64() uint64 {
	if value := d.ReadRaw(8); value != nil {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

// ReadUvarint reads a variable-width integer.
func (d *Decoder) ReadUvarint() uint64 {
	if remaining := d.remaining; len(remaining) > 0 && remaining[0] < 0x80 {
		d.remaining = remaining[1:]
		return uint64(remaining[0])
	}
	value, length := binary.Uvarint(d.remaining)
	if length <= 0 {
		d.Failf("truncated or overflowing variable-width integer")
		return 0
	}
	if length > 1 && d.remaining[length-1] == 0 {
		d.Failf("variable-width integer %d is not in its shortest form", value)
		return 0
	}
	d.remaining = d.remaining[length:]
	return value
}

// ReadCount reads the variable-width length of a list whose elements take at least one byte
// each. The result never exceeds the unread byte count, so it is safe to loop over.
func (d *Decoder) ReadCount() int {
	count := d.ReadUvarint()
	if count > uint64(len(d.remaining)) {
		d.Failf("count %d exceeds the %d remaining bytes", count, len(d.remaining))
		return 0
	}
	return int(count)
}

// ReadBytes reads a length-prefixed byte string without copying it.
func (d *Decoder) ReadBytes() []byte {
	if remaining := d.remaining; len(remaining) > 0 && int(remaining[0]) < min(0x80, len(remaining)) {
		end := 1 + int(remaining[0])
		d.remaining = remaining[end:]
		return remaining[1:end:end]
	}
	return d.ReadRaw(d.ReadCount())
}

// ReadString reads a length-prefixed string.
func (d *Decoder) ReadString() string { return string(d.ReadBytes()) }

// ReadAliasedString is ReadString without a copy. The buffer must not change while the string is in use.
func (d *Decoder) ReadAliasedString() string {
	value := d.ReadBytes()
	return unsafe.String(unsafe.SliceData(value), len(value))
}
