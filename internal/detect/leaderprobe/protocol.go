package leaderprobe

import (
	"context"
	"math/rand/v2"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// The frames of transport.ChannelLeaderProbe, whose handshake has the version:
//
//	from the leader, once  greeting  process ID u64, not 0
//	to the leader          probe     (empty; only TCP acknowledges it)
const (
	kindGreeting transport.Kind = iota + 1
	kindProbe
)

// ownProcessID distinguishes this process from others that listen on the same address.
var ownProcessID = rand.Uint64() | 1

// ServeConn is the transport.Handler of transport.ChannelLeaderProbe.
func ServeConn(conn *transport.Conn) {
	var encoder wire.Encoder
	encoder.PutUint64(ownProcessID)
	if conn.Send(kindGreeting, encoder.Buffer) == nil {
		discardFrames(conn)
	}
}

// discardFrames returns when the connection has ended.
func discardFrames(conn *transport.Conn) {
	for {
		if _, err := conn.Receive(); err != nil {
			return
		}
	}
}

func decodeGreeting(frame transport.Frame) (processID uint64, err error) {
	decoder := wire.NewDecoder(frame.Payload)
	if processID = decoder.ReadUint64(); frame.Kind != kindGreeting || processID == 0 {
		decoder.Failf("frame of kind %d with process ID %d is not a greeting", frame.Kind, processID)
	}
	return processID, decoder.Finish()
}

// probeConn is a probe connection to the leader.
type probeConn struct {
	*transport.Conn
	processID uint64
	// segmentCount is how many TCP segments had arrived at the last check.
	segmentCount uint32
}

func dialLeader(ctx context.Context, dialer transport.Dialer, address string) (*probeConn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := dialer.Dial(ctx, address, transport.ChannelLeaderProbe)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, conn.Close)()
	probe := &probeConn{Conn: conn}
	if err := probe.finishHandshake(); err != nil {
		conn.Close()
		return nil, err
	}
	return probe, nil
}

func (c *probeConn) finishHandshake() error {
	frame, err := c.Receive()
	if err != nil {
		return err
	}
	if c.processID, err = decodeGreeting(frame); err != nil {
		return err
	}
	return transport.SetSocketOption(c.SyscallConn(), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
}

// checkAcknowledgement reports whether the leader's kernel has sent anything since the last
// check. It counts segments and not acknowledged bytes, because after one lost probe a live
// kernel answers the following ones with duplicate acknowledgements.
func (c *probeConn) checkAcknowledgement() bool {
	previousCount := c.segmentCount
	// Both calls fail only on a closed socket, which acknowledges nothing.
	_ = c.SyscallConn().Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			c.segmentCount = info.Segs_in
		}
	})
	return c.segmentCount != previousCount
}
