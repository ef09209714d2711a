package member

import (
	"strings"
	"testing"
)

func TestDestinationMayBeIPv6WithoutAZone(t *testing.T) {
	if err := ValidateDestination("--advertise", "[::1]:7400"); err != nil {
		t.Error(err)
	}
	if err := ValidateDestination("--advertise", "[::1%lo]:7400"); err == nil || !strings.Contains(err.Error(), "IPv6 zone") {
		t.Errorf("the error is %v, expected one that names the zone", err)
	}
}
