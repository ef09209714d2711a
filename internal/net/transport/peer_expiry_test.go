package transport

import (
	"slices"
	"testing"
	"time"
)

func TestLatestExpiryIsKeptUntilThePeersLastConnectionEnds(t *testing.T) {
	var table peerExpiryTable
	table.addConnection("old", time.Unix(1, 0))
	table.addConnection("renewed", time.Unix(1, 0))
	table.addConnection("renewed", time.Unix(3, 0))
	table.removeConnection("renewed")
	if names := table.listExpiringBefore(time.Unix(2, 0)); !slices.Equal(names, []string{"old"}) {
		t.Errorf("the expiring peers are %q, expected only old", names)
	}
	table.removeConnection("old")
	if names := table.listExpiringBefore(time.Unix(4, 0)); !slices.Equal(names, []string{"renewed"}) {
		t.Errorf("the table has %q, expected only renewed", names)
	}
}
