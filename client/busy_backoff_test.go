package client_test

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/security/authority/authoritytest"
)

func TestNewClientRetriesABusyServerAtGrowingIntervals(t *testing.T) {
	t.Parallel()
	listener, refusalTimes := openListener(t), make(chan time.Time, 3)
	refusing := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		select {
		case refusalTimes <- time.Now():
		default:
		}
		return nil, transport.ErrServerBusy
	}}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			_ = tls.Server(socket, refusing).Handshake()
			socket.Close()
		}
	}()
	config := client.Config{Credentials: authoritytest.NewCluster(t, nil).GetAdminSource(), Timeout: time.Minute, SilenceTimeout: time.Minute}
	cluster, result := newClient(t, config, listener.Addr().String()), make(chan error, 1)
	go func() {
		_, err := cluster.Append(t.Context(), "first", scan)
		result <- err
	}()
	var previous time.Time
	for _, minInterval := range []time.Duration{0, 250 * time.Millisecond, 500 * time.Millisecond} {
		select {
		case err := <-result:
			t.Fatalf("the append ended with %v, expected a retry", err)
		case refusalTime := <-refusalTimes:
			if interval := refusalTime.Sub(previous); interval < minInterval {
				t.Errorf("a dial followed a refusal after %v, expected at least %v", interval, minInterval)
			}
			previous = refusalTime
		}
	}
}
