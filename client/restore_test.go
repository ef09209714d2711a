package client_test

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

const restoreOffset, storedOffset = 4, 6

// restoredClusterID has a restore offset above 0, as v0.3.0 wrote them.
var restoredClusterID = event.ClusterID{1, 15: restoreOffset + 1}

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
	expectRefusal()

	// Neither a page across the stored offset nor one that ends there admits it.
	for _, limit := range []int{20, storedOffset} {
		_, err := cluster.Read(t.Context(), client.ReadRequest{Limit: limit})
		expectError(t, err, nil)
		expectRefusal()
	}
}

func TestTailFromBeforeARestorePointResumesBeyondIt(t *testing.T) {
	log := servicetest.FillLog(t, 20, 1, 1)
	first, second := startClusterServer(t, restoredClusterID, log.NewBackend()), startClusterServer(t, restoredClusterID, log.NewBackend())
	cluster := newClient(t, client.Config{}, first.address, second.address)
	for record, err := range cluster.Tail(t.Context(), restoreOffset) {
		expectError(t, err, nil)
		if record.Offset == 19 {
			first.stop()
			_, err := newClient(t, client.Config{}, second.address).Append(t.Context(), "new", scan)
			expectError(t, err, nil)
		} else if record.Offset == 20 {
			break
		}
	}
	for _, err := range cluster.TailRange(t.Context(), client.TailRequest{Since: servicetest.StartTime.Add(10 * time.Second)}) {
		expectError(t, err, nil)
		break
	}
}

func TestReadersThatMayPassARestorePoint(t *testing.T) {
	for name, test := range map[string]struct {
		from                client.Offset
		clusterID           string
		allowsUnpinnedReads bool
		storesNoOffsets     bool
	}{
		"allowed by the program": {from: restoreOffset, storesNoOffsets: true},
		"with the cluster ID":    {from: storedOffset, clusterID: restoredClusterID.String()},
		"allowed by the server":  {from: storedOffset, allowsUnpinnedReads: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newClient(t, client.Config{ClusterID: test.clusterID, AllowUnpinnedReads: test.storesNoOffsets}, startRestoredServer(t, test.allowsUnpinnedReads))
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

func TestExpectedVersionAfterARestoreNeedsTheClusterID(t *testing.T) {
	address := startRestoredServer(t, false)
	unpinned, pinned := newClient(t, client.Config{}, address), newClient(t, client.Config{ClusterID: restoredClusterID.String()}, address)
	newPayment := func(key string, version uint64) client.Event {
		return client.Event{Topic: "payments", Key: []byte(key), Version: version}
	}
	_, err := unpinned.Append(t.Context(), "new-key", newPayment("a", 1), newPayment("a", 2))
	expectError(t, err, nil)
	_, err = unpinned.Append(t.Context(), "stale", newPayment("b", 1), newPayment("a", 3))
	expectError(t, err, client.ErrHistoryMismatch, client.ErrRefused)
	expectError(t, unpinned.NewProducer(client.ProducerConfig{}).Append(t.Context(), "stale", nil, newPayment("a", 3)), client.ErrHistoryMismatch, client.ErrRefused)
	// The second call is the retry of a stored append.
	for _, cluster := range []*client.Client{pinned, unpinned} {
		_, err = cluster.Append(t.Context(), "current", newPayment("a", 3))
		expectError(t, err, nil)
	}
}
