package transport

import (
	"bytes"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/authority/authoritytest"
)

func TestAcceptingWaitsWhileTheGateHasALongQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, holder := newPacedGate(false), new(gatedConn)
		requireError(t, holder.acquireSlot(gate, 0), nil)
		for range waitingHandshakesPerSlot {
			gate.waitForShortQueue()
			go func() { _ = new(gatedConn).acquireSlot(gate, 0) }()
			synctest.Wait()
		}
		startTime := time.Now()
		time.AfterFunc(gateTimeout/2, holder.releaseSlot)
		if gate.waitForShortQueue(); time.Since(startTime) != gateTimeout/2 {
			t.Errorf("accepting resumed after %v, expected %v, when the slot is released", time.Since(startTime), gateTimeout/2)
		}
		time.Sleep(gateTimeout)
	})
}

func TestGatewayRefusesAConnectionThatHasWaitedInTheListenQueue(t *testing.T) {
	t.Parallel()
	identity, listener := issueIdentity(authoritytest.NewCluster(t, nil), service.RoleGateway, "gateway"), listenLoopback(t)
	socket, err := net.Dial("tcp", listener.Addr().String())
	requireError(t, err, nil)
	defer socket.Close()
	time.Sleep(maxListenQueueWait + 100*time.Millisecond)
	var server sync.WaitGroup
	server.Go(func() { Serve(t.Context(), listener, identity, nil) })
	t.Cleanup(server.Wait)
	if received, err := io.ReadAll(socket); err != nil || !bytes.Equal(received, busyRecord) {
		t.Errorf("received %x and the error %v, expected %x", received, err, busyRecord)
	}
}

func TestDialReportsABusyServer(t *testing.T) {
	listener := listenLoopback(t)
	go func() {
		if socket, err := listener.Accept(); err == nil {
			defer socket.Close()
			_, _ = socket.Write(busyRecord)
			_, _ = io.Copy(io.Discard, socket)
		}
	}()
	identity := loadClientIdentity(t, authoritytest.NewCluster(t, nil).GetAdminSource())
	requireError(t, checkDial(identity, listener.Addr().String(), ChannelClient), ErrServerBusy)
}
