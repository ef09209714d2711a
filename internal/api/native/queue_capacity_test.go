package nativeapi

import (
	"reflect"
	"testing"

	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestDisconnectionReplacesTheConnectionMapAfterAPeak(t *testing.T) {
	var server *Server
	var connections map[*connection]struct{}
	// The subtest's cleanup waits until ServeConn has returned.
	t.Run("last connection", func(t *testing.T) {
		var address string
		server, address = startServer(t, servicetest.NewLog().NewBackend())
		server.mutex.Lock()
		connections, server.peakConnectionCount = server.connections, 100_000
		server.mutex.Unlock()
		conn := dialServer(t, address)
		conn.sendRequest(clientproto.Request{Kind: clientproto.KindPing, ID: 1})
		conn.expectReply(1, nil)
	})
	if isReplaced := reflect.ValueOf(server.connections).Pointer() != reflect.ValueOf(connections).Pointer(); !isReplaced || server.peakConnectionCount != 0 {
		t.Errorf("isReplaced is %t and peakConnectionCount is %d, expected true and 0", isReplaced, server.peakConnectionCount)
	}
}
