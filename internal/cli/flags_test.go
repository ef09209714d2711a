package cli

import (
	"testing"
	"time"
)

func TestYearOneIsAStartTimeBeforeEveryEvent(t *testing.T) {
	if since, err := parseStartTime("0001-01-01T00:00:00Z"); err != nil || !since.Equal(time.Unix(0, 0)) {
		t.Errorf("parseStartTime returned %v and %v, expected the Unix epoch", since, err)
	}
}
