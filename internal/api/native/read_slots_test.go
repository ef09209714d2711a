package nativeapi

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestConnectionsAreNotReadWhileAllSlotsAreTaken(t *testing.T) {
	const connectionCount = 2 * readSlotCount
	arrivals, resumed := make(chan struct{}, connectionCount), make(chan struct{})
	backend := servicetest.NewLog().NewBackend()
	backend.Appender = servicetest.AppenderFunc(func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		arrivals <- struct{}{}
		<-resumed
		callback(event.Receipt{Count: 1}, nil)
	})
	_, address := startServer(t, backend)
	resumeAppender := sync.OnceFunc(func() { close(resumed) })
	defer resumeAppender()
	conns := make([]testConn, connectionCount)
	for i := range conns {
		conns[i] = dialServer(t, address)
		conns[i].sendAppend(1)
	}
	for range readSlotCount {
		<-arrivals
	}
	select {
	case <-arrivals:
		t.Fatalf("over readSlotCount (%d) connections hold a read", readSlotCount)
	case <-time.After(100 * time.Millisecond):
	}
	resumeAppender()
	for _, conn := range conns {
		conn.expectReply(1, nil)
	}
}

func TestConnectionsThatWaitForTheirClientHoldNoSlot(t *testing.T) {
	_, address := startServer(t, servicetest.NewLog().NewBackend())
	for range 2 * readSlotCount {
		conn := dialServer(t, address)
		conn.sendAppend(1)
		conn.expectReply(1, nil)
		_ = conn.SyscallConn().Control(func(descriptor uintptr) { _, _ = syscall.Write(int(descriptor), []byte{1}) }) // The start of a frame.
	}
}
