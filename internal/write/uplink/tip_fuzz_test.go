package uplink

import "testing"

func FuzzDecodeTip(f *testing.F) { fuzzCodec(f, encodeTip, decodeTip, exampleTip) }
