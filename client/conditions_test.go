package client_test

import (
	"strings"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestConditionsForAnOldMemberNameTheUpgrade(t *testing.T) {
	log := servicetest.NewLog()
	server := startServerWithVersions(t, event.ClusterID{1}, wire.VersionRange{Min: wire.Version3, Max: wire.Version3}, log.NewBackend())
	connected, ctx := newClient(t, client.Config{}, server.address), t.Context()
	expectUpgradeError := func(_ any, err error) {
		t.Helper()
		if expectError(t, err, client.ErrInvalidRequest); !strings.Contains(err.Error(), "upgrade the members") {
			t.Fatalf("the error is %v, expected it to name the upgrade", err)
		}
	}
	expectUpgradeError(connected.AppendIf(ctx, "fenced", client.Conditions{Fence: client.Fence{Name: "billing", Epoch: 1}}, scan))
	expectUpgradeError(connected.Append(ctx, "versioned", client.Event{Topic: "payments", Key: []byte("p"), Version: 1}))
	expectUpgradeError(connected.ReadLast(ctx, "payments", []byte("p")))
	expectUpgradeError(connected.CreateVersionedTopic(ctx, "payments", 0))
	expectUpgradeError(connected.StartWriter(ctx, "billing"))
	expectUpgradeError(connected.ListWriters(ctx))
	_, err := connected.Append(ctx, "plain", scan)
	expectError(t, err, nil)
	expectRequestIDs(t, log, "plain")
}
