package client_test

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

const restoreOffset, storedOffset = 4, 6

var restoredClusterID = event.NewClusterID([16]byte{1}, event.Tip{Index: 1, EndOffset: restoreOffset})

func startRestoredServer(t *testing.T, allowsUnpinnedReads bool) (address string) {
	backend := servicetest.FillLog(t, 20, 1, 1).NewBackend()
	backend.HistoryGuard.AllowsUnpinnedReads = allowsUnpinnedReads
	return startClusterServer(t, restoredClusterID, backend).address
}

func TestStoredOffsetBeyondARestoreIsRefused(t *testing.T) {
	cluster := newClient(t, client.Config{}, startRestoredServer(t, false))
	expectRefusal := func() {
		t.Helper()
		_, err := cluster.Read(t.Context(), client.ReadRequest{From: storedOffset})
		expectError(t, err, client.ErrHistoryMismatch)
		_, err = cluster.SaveCursor(t.Context(), "billing", storedOffset)
		expectError(t, err, client.ErrHistoryMismatch, client.ErrRefused)
		for _, err := range cluster.Tail(t.Context(), storedOffset) {
			expectError(t, err, client.ErrHistoryMismatch)
		}
	}
	readEvent := func(request client.ReadRequest) client.Page {
		t.Helper()
		request.Limit = 1
		page, err := cluster.Read(t.Context(), request)
		expectError(t, err, nil)
		return page
	}
	expectRefusal()

	readEvent(client.ReadRequest{From: readEvent(client.ReadRequest{From: restoreOffset}).EndOffset})
	readEvent(client.ReadRequest{From: readEvent(client.ReadRequest{Since: servicetest.StartTime.Add(10 * time.Second)}).NextOffset})
	receipt, err := cluster.Append(t.Context(), "new", scan, scan)
	expectError(t, err, nil)
	readEvent(client.ReadRequest{From: receipt.Offset + 1})

	// Offsets on both sides of the stored one do not admit it.
	expectRefusal()
}

func TestReadersThatMayPassARestorePoint(t *testing.T) {
	for name, test := range map[string]struct {
		from                client.Offset
		clusterID           string
		allowsUnpinnedReads bool
	}{
		"from the restore point": {from: restoreOffset},
		"with the cluster ID":    {from: storedOffset, clusterID: restoredClusterID.String()},
		"allowed by the server":  {from: storedOffset, allowsUnpinnedReads: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newClient(t, client.Config{ClusterID: test.clusterID}, startRestoredServer(t, test.allowsUnpinnedReads))
			for nextOffset := test.from; nextOffset < 10; {
				for record, err := range cluster.Tail(t.Context(), nextOffset) {
					expectError(t, err, nil)
					nextOffset = record.Offset + 1
					break
				}
			}
		})
	}
}
