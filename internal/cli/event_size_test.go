package cli

import "testing"

func TestBenchAcceptsEventSizesUpToTheEventLimit(t *testing.T) {
	value := newBenchCommand().Flags().Lookup("event-size").Value
	for text, expected := range map[string]byteSize{"200": 200, "4KiB": 4096, "1MiB": 1 << 20} {
		if err := value.Set(text); err != nil || value.String() != expected.String() {
			t.Errorf("--event-size %s is %s with error %v, expected %d bytes", text, value, err, expected)
		}
	}
	for _, text := range []string{"1048577", "-1", "large"} {
		if value.Set(text) == nil {
			t.Errorf("--event-size %s was accepted, expected an error", text)
		}
	}
}
