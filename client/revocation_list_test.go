package client_test

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/security/authority/authoritytest"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestNewClientRetriesUntilItsServerHasTheListOfRevokedTokens(t *testing.T) {
	log, keys, identity := servicetest.NewLog(), authoritytest.NewCluster(t, nil), &transport.Identity{Name: "gateway"}
	identity.Member, _ = keys.IssueMember(service.RoleGateway, identity.Name)
	identity.Authenticator = auth.NewAuthenticator(identity.Member.ListTokenKeys())
	identity.Authenticator.EndStartup()
	expectError(t, identity.AdoptClusterID(event.ClusterID{1}), nil)
	// The first error is a failed connection, which must not hide the answer of the second server.
	stopped := startServer(t, log.NewBackend())
	stopped.stop()
	config := client.Config{Credentials: keys.GetAdminSource(), Timeout: time.Minute, SilenceTimeout: time.Minute}
	cluster := newClient(t, config, stopped.address, startServerWithIdentity(t, identity, log.NewBackend()).address)

	result := make(chan error)
	go func() {
		_, err := cluster.Append(t.Context(), "first", scan)
		result <- err
	}()
	for cluster.GetStatistics().DialCount <= 2 {
		select {
		case err := <-result:
			t.Fatalf("the append ended with %v before the server had a list, expected a retry", err)
		case <-time.After(time.Millisecond):
		}
	}
	identity.Authenticator.RenewLease(auth.Lease{StartTime: time.Now(), Duration: time.Hour})
	expectError(t, <-result, nil)
	expectRequestIDs(t, log, "first")
}
