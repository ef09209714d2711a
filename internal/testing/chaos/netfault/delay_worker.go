package netfault

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/clock"
)

const (
	delayResolution = 500 * time.Microsecond
	// maxReceiveCount bounds how long receiving delays the release of packets.
	maxReceiveCount = 256
	flowBucketCount = 1 << 16

	// A packet is a virtio_net_hdr, which keeps its segmentation and checksum offloads, an Ethernet
	// header and an IPv4 packet. The flow is the two addresses and the two ports.
	destinationMACOffset = 10
	flowOffset, flowEnd  = 10 + 14 + 12, 10 + 14 + 24
	maxPacketBytes       = 10 + 14 + 1<<16
)

// delayWorker delays the flows of one packet socket. Ticks count delayResolution.
type delayWorker struct {
	socket  int
	latency Latency
	// slots holds packets in order of arrival, by the tick of their release.
	slots map[int64][][]byte
	// lastReleaseTicks keeps jitter from reordering a flow.
	lastReleaseTicks [flowBucketCount]int64
}

func convertToTick(instant clock.Instant) int64 { return int64(instant) / int64(delayResolution) }

func (w *delayWorker) run(ctx context.Context) (err error) {
	buffer := make([]byte, maxPacketBytes)
	for nextTick := convertToTick(clock.Now()); err == nil; {
		var isDrained bool
		isDrained, err = w.receivePackets(buffer)
		isClosing := isDrained && ctx.Err() != nil
		for endTick := convertToTick(clock.Now()); err == nil && (nextTick < endTick || isClosing && len(w.slots) > 0); nextTick++ {
			err = w.releasePackets(nextTick)
		}
		if isClosing {
			break
		}
		if isDrained {
			time.Sleep(delayResolution)
		}
	}
	return err
}

func (w *delayWorker) receivePackets(buffer []byte) (isDrained bool, err error) {
	destination, err := net.ParseMAC(hardwareAddress)
	for count := 0; err == nil && count < maxReceiveCount; count++ {
		var length int
		if length, _, err = unix.Recvfrom(w.socket, buffer, unix.MSG_DONTWAIT); errors.Is(err, unix.EAGAIN) {
			return true, nil
		} else if err == nil {
			copy(buffer[destinationMACOffset:], destination)
			lastTick := &w.lastReleaseTicks[xxh3.Hash(buffer[flowOffset:flowEnd])%flowBucketCount]
			*lastTick = max(*lastTick, convertToTick(clock.Now().Add(w.latency.Minimum+rand.N(w.latency.Jitter+1))))
			w.slots[*lastTick] = append(w.slots[*lastTick], bytes.Clone(buffer[:length]))
		}
	}
	return false, os.NewSyscallError("receive a packet to delay", err)
}

func (w *delayWorker) releasePackets(tick int64) error {
	for _, packet := range w.slots[tick] {
		// ENOBUFS is a drop by the receiving side, as under overload without a delay.
		if _, err := unix.Write(w.socket, packet); err != nil && !errors.Is(err, unix.ENOBUFS) {
			return os.NewSyscallError("send a delayed packet", err)
		}
	}
	delete(w.slots, tick)
	return nil
}
