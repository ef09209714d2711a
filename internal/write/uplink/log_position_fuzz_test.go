package uplink

import "testing"

func FuzzDecodeLogPosition(f *testing.F) {
	fuzzCodec(f, encodeLogPosition, decodeLogPosition, exampleLogPosition)
}
