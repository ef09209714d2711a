package cli

import "testing"

func TestClientWindowAcceptsSizesFrom16KiB(t *testing.T) {
	for text, expected := range map[string]byteSize{"128KiB": 128 << 10, "16KiB": 16 << 10, "128": 0, "large": 0} {
		var size byteSize
		if err := (windowSize{&size}).Set(text); size != expected || (err == nil) != (expected > 0) {
			t.Errorf("%q is %d bytes with error %v, expected %d", text, size, err, expected)
		}
	}
}
