package netfault

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// delayWorkerCount is the number of sockets among which the kernel spreads a line's flows.
	delayWorkerCount = 4
	// receiveBufferBytes is lowered to net.core.rmem_max by the kernel.
	receiveBufferBytes = 64 << 20
)

// delayLine holds packets in a child process, since kernels often lack netem. It needs no privilege
// outside the network namespace.
//
//	lo ingress -> nft fwd -> delayN -> heldN -> packet socket, wait -> heldN -> delayN -> local delivery
//
// The IP stack ignores what arrives on heldN, because that interface has another hardware address.
type delayLine struct {
	index   int
	sockets []*os.File
	// stopProcess is nil unless the process has started.
	stopProcess func() error
	// lostPacketCount is set by close.
	lostPacketCount int
}

func (l *delayLine) getInterfaceName() string { return fmt.Sprint("delay", l.index) }

func startDelayLine(index int, latency Latency) (*delayLine, error) {
	const script = "link add delay%[1]d address " + hardwareAddress + " mtu 65535 up type veth peer name held%[1]d mtu 65535\nlink set held%[1]d up\n"
	if err := errors.Join(acceptLoopbackAddresses(), runScript(fmt.Sprintf(script, index), "ip", "-batch", "-")); err != nil {
		return nil, err
	}
	line := &delayLine{index: index}
	held, err := net.InterfaceByName(fmt.Sprint("held", index))
	for err == nil && len(line.sockets) < delayWorkerCount {
		var socket *os.File
		if socket, err = openPacketSocket(held.Index); err == nil {
			line.sockets = append(line.sockets, socket)
		}
	}
	if err == nil {
		line.stopProcess, err = startDelayProcess(latency, line.sockets)
	}
	if err != nil {
		return nil, errors.Join(err, line.close())
	}
	return line, nil
}

// close delivers the held packets at once.
func (l *delayLine) close() (err error) {
	if l.stopProcess != nil {
		err = l.stopProcess()
	}
	for _, socket := range l.sockets {
		statistics, statisticsErr := unix.GetsockoptTpacketStats(int(socket.Fd()), unix.SOL_PACKET, unix.PACKET_STATISTICS)
		l.lostPacketCount += int(statistics.Drops)
		err = errors.Join(err, statisticsErr, socket.Close())
	}
	return errors.Join(err, runScript("link delete "+l.getInterfaceName()+"\n", "ip", "-batch", "-"))
}

func openPacketSocket(interfaceIndex int) (*os.File, error) {
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("open a packet socket", err)
	}
	protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP))
	err = errors.Join(
		unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferBytes),
		unix.Bind(socket, &unix.SockaddrLinklayer{Protocol: protocol, Ifindex: interfaceIndex}),
		unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_FANOUT, unix.PACKET_FANOUT_HASH<<16|interfaceIndex&0xffff),
	)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("configure a packet socket", err), unix.Close(socket))
	}
	return os.NewFile(uintptr(socket), "packet socket"), nil
}
