package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
)

func TestIdleConnectionIsClosedWhileAnotherIsInUse(t *testing.T) {
	address := startCluster(t, 1, 1<<20).listEndpoints(service.RoleVoter)[0].Address
	dialVoter := func() *sourceConn {
		conn, err := transport.Dialer{Identity: &transport.Identity{}}.Dial(t.Context(), address, transport.ChannelFetch)
		requireNoError(t, err)
		t.Cleanup(conn.Close)
		return &sourceConn{Conn: conn}
	}
	unused, reused := dialVoter(), dialVoter()
	synctest.Test(t, func(t *testing.T) {
		var pool connectionPool
		pool.putIdle("departed", unused)
		for range 3 {
			pool.putIdle("current", reused)
			if time.Sleep(poolIdleTimeout / 2); pool.takeIdle("current") != reused || reused.Context().Err() != nil {
				t.Fatal("the pool did not keep a connection that is in use")
			}
		}
		if unused.Context().Err() == nil || pool.takeIdle("departed") != nil || len(pool.idleByAddress) > 0 {
			t.Errorf("the unused connection is open, or the pool still has %v", pool.idleByAddress)
		}
	})
}
