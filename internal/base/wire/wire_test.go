package wire_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// copyValue reads one value, of a type that selector picks, and writes it again.
func copyValue(selector byte, decoder *wire.Decoder, encoder *wire.Encoder) {
	switch selector % 7 {
	case 0:
		encoder.PutUint8(decoder.ReadUint8())
	case 1:
		encoder.PutBool(decoder.ReadBool())
	case 2:
		encoder.PutUint32(decoder.ReadUint32())
	case 3:
		encoder.PutUint64(decoder.ReadUint64())
	case 4:
		encoder.PutUvarint(decoder.ReadUvarint())
	case 5:
		encoder.PutBytes(decoder.ReadBytes())
	case 6:
		encoder.PutString(decoder.ReadString())
	}
}

const allTypesEncoded = "\x07\x01\x02\x01\x00\x00\x03\x00\x00\x00\x00\x00\x00\x00\xac\x02\x00\x02id"

func TestEncodingIsStable(t *testing.T) {
	var encoder wire.Encoder
	encoder.PutUint8(7)
	encoder.PutBool(true)
	encoder.PutUint32(258)
	encoder.PutUint64(3)
	encoder.PutUvarint(300)
	encoder.PutBytes(nil)
	encoder.PutString("id")
	if string(encoder.Buffer) != allTypesEncoded {
		t.Fatalf("encoded %q, expected %q", encoder.Buffer, allTypesEncoded)
	}
}

func TestMalformedInputIsRejected(t *testing.T) {
	for name, test := range map[string]struct {
		selector byte
		input    string
	}{
		"empty":            {0, ""},
		"trailing byte":    {0, "ab"},
		"boolean 2":        {1, "\x02"},
		"short u64":        {3, "1234567"},
		"truncated varint": {4, "\x80"},
		"padded varint":    {4, "\x81\x00"},
		"varint overflow":  {4, "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02"},
		"huge length":      {5, "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01x"},
	} {
		decoder := wire.NewDecoder([]byte(test.input))
		copyValue(test.selector, decoder, new(wire.Encoder))
		if err := decoder.Finish(); !errors.Is(err, wire.ErrMalformed) || decoder.ReadUint8() != 0 {
			t.Errorf("%s: error is %v, expected ErrMalformed and then zero values", name, err)
		}
	}
}

func TestAppendingToDecodedBytesLeavesInputIntact(t *testing.T) {
	input := []byte("\x01ab")
	_ = append(wire.NewDecoder(input).ReadBytes(), 'x')
	if string(input) != "\x01ab" {
		t.Fatalf("input became %q", input)
	}
}

func FuzzDecoder(f *testing.F) {
	f.Add([]byte{0, 1, 2, 3, 4, 5, 6}, []byte(allTypesEncoded))
	f.Fuzz(func(t *testing.T, selectors, input []byte) {
		decoder := wire.NewDecoder(input)
		var encoder wire.Encoder
		for _, selector := range selectors {
			copyValue(selector, decoder, &encoder)
		}
		if decoder.Finish() == nil && !bytes.Equal(encoder.Buffer, input) {
			t.Fatalf("%q encodes back to %q", input, encoder.Buffer)
		}
	})
}
