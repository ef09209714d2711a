package event

import (
	"strings"
	"testing"
)

func FuzzParseClusterID(f *testing.F) {
	f.Add(ClusterID{1, 2, 0xff}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseClusterID(text); err == nil && !strings.EqualFold(id.String(), text) {
			t.Fatalf("parsed %q as %v", text, id)
		}
	})
}
