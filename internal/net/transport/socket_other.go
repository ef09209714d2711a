//go:build !linux

package transport

import (
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

// This file serves the client library. Members run only on Linux.

const (
	// maxWriteBytes keeps a blocking write short enough to show progress on a slow link.
	maxWriteBytes = 16 << 10
	// sendBufferBytes bounds the bytes whose transmission GetStreamProgress cannot observe.
	sendBufferBytes = 128 << 10
)

type platformState struct{ writtenBytes, receivedBytes atomic.Uint64 }

func (c *Conn) initializePlatform() {
	_ = c.socket.(*net.TCPConn).SetWriteBuffer(sendBufferBytes) // Fails only on a closed socket.
}

func (c *Conn) readSocket() error {
	return c.extendPending(func(target []byte) (int, error) {
		count, err := c.socket.Read(target)
		c.platform.receivedBytes.Add(uint64(count))
		return count, err
	})
}

// writeSocket writes nothing unless mayBlock is true, because package net has no non-blocking write.
func (c *Conn) writeSocket(chunks [][]byte, mayBlock bool) (int, error) {
	if !mayBlock {
		return 0, nil
	}
	_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)) // A closed socket fails the write.
	count, err := c.socket.Write(chunks[0][:min(len(chunks[0]), maxWriteBytes)])
	c.platform.writtenBytes.Add(uint64(count))
	return count, err
}

// GetStreamProgress counts the bytes that the kernel has accepted as acknowledged.
func (c *Conn) GetStreamProgress() StreamProgress {
	writtenBytes := c.platform.writtenBytes.Load()
	return StreamProgress{WrittenBytes: writtenBytes, AcknowledgedBytes: writtenBytes, ReceivedBytes: c.platform.receivedBytes.Load()}
}

// isConnected cannot ask the kernel, so a connect times out by this process's clock alone.
func isConnected(syscall.RawConn) bool { return false }

// deferPortSelection needs a socket option that only Linux has.
func deferPortSelection(_, _ string, _ syscall.RawConn) error { return nil }

func copyUserTimeout(_, _ syscall.RawConn) error { return nil }
