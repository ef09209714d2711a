// Package rawsocket makes system calls on non-blocking sockets without notifying the Go scheduler.
// An ordinary call wakes the runtime's monitor thread, which takes a sixth of the CPU time of a
// process that handles one packet at a time. Every buffer must be non-empty.
package rawsocket

import (
	"encoding/binary"
	"io"
	"net/netip"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxVectorCount = 64

// transferBytes passes no flags and no address to recvfrom and sendto, which are read and write without the checks for files.
func transferBytes(number, descriptor uintptr, address unsafe.Pointer, length int) (int, syscall.Errno) {
	count, _, errno := syscall.RawSyscall6(number, descriptor, uintptr(address), uintptr(length), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}

// ReadPacket reads one datagram, which may be empty.
func ReadPacket(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return transferBytes(unix.SYS_READ, descriptor, unsafe.Pointer(&buffer[0]), len(buffer))
}

// ReadStream returns a positive count or an error, which is syscall.EAGAIN if the socket has no data.
func ReadStream(descriptor uintptr, buffer []byte) (int, error) {
	count, errno := transferBytes(unix.SYS_RECVFROM, descriptor, unsafe.Pointer(&buffer[0]), len(buffer))
	switch {
	case errno == syscall.EAGAIN:
		return 0, syscall.EAGAIN
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case count == 0:
		return 0, io.EOF
	}
	return count, nil
}

// WriteChunk is WriteChunks without its large stack frame, which makes a new goroutine's stack grow.
func WriteChunk(descriptor uintptr, chunk []byte) (int, syscall.Errno) {
	return transferBytes(unix.SYS_SENDTO, descriptor, unsafe.Pointer(&chunk[0]), len(chunk))
}

// WriteChunks writes a prefix of chunks with one call.
func WriteChunks(descriptor uintptr, chunks [][]byte) (int, syscall.Errno) {
	var vectors [maxVectorCount]syscall.Iovec
	vectorCount := min(len(chunks), len(vectors))
	for i, chunk := range chunks[:vectorCount] {
		vectors[i].Base = &chunk[0]
		vectors[i].SetLen(len(chunk))
	}
	return transferBytes(unix.SYS_WRITEV, descriptor, unsafe.Pointer(&vectors[0]), vectorCount)
}

// SendPacket sends one datagram, and reports no failure, which is the same as its loss.
func SendPacket(descriptor uintptr, destination netip.AddrPort, payload []byte) {
	var portBytes [2]byte
	binary.BigEndian.PutUint16(portBytes[:], destination.Port())
	port := binary.NativeEndian.Uint16(portBytes[:])
	var address unsafe.Pointer
	var addressBytes uintptr
	// Linux accepts an IPv4 address on a dual-stack socket too.
	if ip := destination.Addr().Unmap(); ip.Is4() {
		address, addressBytes = unsafe.Pointer(&syscall.RawSockaddrInet4{Family: syscall.AF_INET, Port: port, Addr: ip.As4()}), syscall.SizeofSockaddrInet4
	} else {
		address, addressBytes = unsafe.Pointer(&syscall.RawSockaddrInet6{Family: syscall.AF_INET6, Port: port, Addr: ip.As16()}), syscall.SizeofSockaddrInet6
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(&payload[0])), uintptr(len(payload)), 0, uintptr(address), addressBytes)
}

// streamOptions are those that package net sets on a TCP connection.
var streamOptions = [...]struct {
	level, name uintptr
	value       int32
}{
	{unix.IPPROTO_TCP, unix.TCP_NODELAY, 1},
	{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 15},
	{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 15},
	{unix.IPPROTO_TCP, unix.TCP_KEEPCNT, 9},
	{unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
}

// AcceptStream returns the non-blocking descriptor of a new TCP connection, or syscall.EAGAIN if none is pending.
func AcceptStream(listener uintptr) (int, syscall.Errno) {
	descriptor, _, errno := syscall.RawSyscall6(unix.SYS_ACCEPT4, listener, 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	for _, option := range streamOptions {
		_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, option.level, option.name, uintptr(unsafe.Pointer(&option.value)), unsafe.Sizeof(option.value), 0)
	}
	return int(descriptor), 0
}

// GetReceiveIdleTime returns the time since a TCP socket last received data, to within the kernel's tick, or 0 after an error.
func GetReceiveIdleTime(descriptor uintptr) time.Duration {
	return time.Duration(readTCPInfo(descriptor).Last_data_recv) * time.Millisecond
}

// HasPeerClosed reports whether a TCP socket has received a FIN or a reset, also behind unread data.
func HasPeerClosed(descriptor uintptr) bool {
	state := readTCPInfo(descriptor).State
	return state == unix.BPF_TCP_CLOSE_WAIT || state == unix.BPF_TCP_CLOSE
}

// readTCPInfo returns the zero value after an error.
func readTCPInfo(descriptor uintptr) (info unix.TCPInfo) {
	length := uint32(unix.SizeofTCPInfo)
	_, _, _ = syscall.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&length)), 0)
	return info
}
