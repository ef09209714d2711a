package netfault

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/clock"
)

const (
	// delayWorkerCount is the number of sockets among which the kernel spreads a line's flows.
	delayWorkerCount = 4
	delayResolution  = 500 * time.Microsecond
	// receiveBufferBytes is lowered to net.core.rmem_max by the kernel.
	receiveBufferBytes = 64 << 20
	// maxReceiveCount bounds how long receiving delays the release of packets.
	maxReceiveCount = 256
	flowBucketCount = 1 << 16

	// A packet is a virtio_net_hdr, which keeps its segmentation and checksum offloads, an Ethernet
	// header and an IPv4 packet. The flow is the two addresses and the two ports.
	destinationMACOffset = 10
	flowOffset, flowEnd  = 10 + 14 + 12, 10 + 14 + 24
	maxPacketBytes       = 10 + 14 + 1<<16
)

// delayLine holds packets in this process, since kernels often lack netem. It needs no privilege
// outside the network namespace.
//
//	lo ingress -> nft fwd -> delayN -> heldN -> packet socket, wait -> heldN -> delayN -> local delivery
//
// The IP stack ignores what arrives on heldN, because that interface has another hardware address.
type delayLine struct {
	index   int
	workers errgroup.Group
	cancel  context.CancelFunc
	// lostPacketCount is complete after close.
	lostPacketCount atomic.Int64
}

func (l *delayLine) getInterfaceName() string { return fmt.Sprint("delay", l.index) }

func startDelayLine(index int, latency Latency) (*delayLine, error) {
	const script = "link add delay%[1]d address " + hardwareAddress + " mtu 65535 up type veth peer name held%[1]d mtu 65535\nlink set held%[1]d up\n"
	if err := errors.Join(acceptLoopbackAddresses(), runScript(fmt.Sprintf(script, index), "ip", "-batch", "-")); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	line := &delayLine{index: index, cancel: cancel}
	held, err := net.InterfaceByName(fmt.Sprint("held", index))
	for i := 0; i < delayWorkerCount && err == nil; i++ {
		worker := &delayWorker{latency: latency, slots: map[int64][][]byte{}}
		if worker.socket, err = openPacketSocket(held.Index); err == nil {
			line.workers.Go(func() error {
				err := worker.run(ctx)
				statistics, statisticsErr := unix.GetsockoptTpacketStats(worker.socket, unix.SOL_PACKET, unix.PACKET_STATISTICS)
				line.lostPacketCount.Add(int64(statistics.Drops))
				return errors.Join(err, statisticsErr, unix.Close(worker.socket))
			})
		}
	}
	if err != nil {
		return nil, errors.Join(err, line.close())
	}
	return line, nil
}

// close delivers the held packets at once.
func (l *delayLine) close() error {
	l.cancel()
	return errors.Join(l.workers.Wait(), runScript("link delete "+l.getInterfaceName()+"\n", "ip", "-batch", "-"))
}

func openPacketSocket(interfaceIndex int) (int, error) {
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, os.NewSyscallError("open a packet socket", err)
	}
	protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP))
	err = errors.Join(
		unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferBytes),
		unix.Bind(socket, &unix.SockaddrLinklayer{Protocol: protocol, Ifindex: interfaceIndex}),
		unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_FANOUT, unix.PACKET_FANOUT_HASH<<16|interfaceIndex&0xffff),
	)
	if err != nil {
		return 0, errors.Join(os.NewSyscallError("configure a packet socket", err), unix.Close(socket))
	}
	return socket, nil
}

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
