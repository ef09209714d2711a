package dedup

import (
	"slices"
	"testing"
)

func TestVerifyNamesEachDamagedFile(t *testing.T) {
	f := newFlushedFixture(t)
	for _, path := range append(f.listPaths(), "") {
		image := f.disk.Clone()
		var expected, actual []string
		if path != "" {
			requireNoError(t, image.FlipBit(path, 100))
			expected = []string{path}
		}
		requireNoError(t, Verify(image, f.config.Directory, func(path, _ string) { actual = append(actual, path) }))
		if !slices.Equal(actual, expected) {
			t.Errorf("Verify reported %q, expected %q", actual, expected)
		}
	}
}
