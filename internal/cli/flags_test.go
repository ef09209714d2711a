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

func TestStartTimeMayBeADateOrAnAge(t *testing.T) {
	for text, expected := range map[string]time.Time{"2027-01-03": time.Date(2027, 1, 3, 0, 0, 0, 0, time.UTC), "168h": time.Now().Add(-168 * time.Hour)} {
		if since, err := parseStartTime(text); err != nil || since.Sub(expected).Abs() > time.Minute {
			t.Errorf("parseStartTime(%q) returned %v and %v, expected %v", text, since, err, expected)
		}
	}
	for _, text := range []string{"", "0", "168", "-1h", "2027-13-01", "2027-01-03T08:00:00"} {
		if since, err := parseStartTime(text); err == nil {
			t.Errorf("parseStartTime(%q) returned %v, expected an error", text, since)
		}
	}
}

func TestLineWithoutNewlineGetsTheHintForWhole(t *testing.T) {
	requireErrorContains(t, errPipeEnded, "--whole")
}
