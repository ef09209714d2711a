package localcluster

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

const (
	// firstEphemeralPort starts Linux's default range of source ports. Any outgoing connection
	// can take a port in that range while its member is down.
	firstEphemeralPort = 32768

	// firstReservablePort avoids the round numbers that other programs use without a reservation.
	// It is low because some hosts start their source ports at 16384.
	firstReservablePort = 11328
	portsPerBlock       = 32
)

// UsesEphemeralPorts reports whether outgoing connections may compete for members' ports.
func (c Config) UsesEphemeralPorts() bool { return c.getLastPort() >= firstEphemeralPort }

// checkPorts verifies that every member can bind its TCP ports. Without it, the members that can
// bind theirs would join whichever cluster holds the voters' ports, and look ready.
func checkPorts(config Config) error {
	for index := range config.CountMembers() {
		address := config.getAddress(index)
		if err := cmp.Or(probePort(address), probePort(getHTTPAddress(address)), probePort(config.getKafkaAddress(index))); err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d: %w; free that port, or choose another --base-port",
				config.BasePort, config.getLastPort(), err)
		}
	}
	return nil
}

// probePort binds without listening. A concurrent fork inherits the socket until its exec, and
// an inherited listener would make the member's own bind fail.
func probePort(address netip.AddrPort) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return err
	}
	if err := unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}); err != nil {
		return fmt.Errorf("bind %s: %w", address, err)
	}
	return nil
}

// PortReservation excludes other callers of ReservePorts, in any process, from a range of ports.
type PortReservation struct {
	BasePort int
	// locks are abstract Unix sockets, one for each block, which the kernel releases on exit.
	locks []net.Listener
}

// ReservePorts finds free ports for memberCount members, below the ephemeral range.
func ReservePorts(memberCount int) (*PortReservation, error) {
	config := Config{GatewayCount: memberCount, BasePort: firstReservablePort}
	for ; !config.UsesEphemeralPorts(); config.BasePort += portsPerBlock {
		reservation := &PortReservation{BasePort: config.BasePort}
		if reservation.lockBlocks(config.getLastPort()) == nil && checkPorts(config) == nil {
			return reservation, nil
		}
		reservation.Release()
	}
	return nil, fmt.Errorf("ports %d to %d have no free range for %d members", firstReservablePort, firstEphemeralPort-1, memberCount)
}

func (r *PortReservation) lockBlocks(lastPort int) error {
	for port := r.BasePort; port <= lastPort; port += portsPerBlock {
		lock, err := net.Listen("unix", fmt.Sprintf("@quorlog-ports-%d", port))
		if err != nil {
			return err
		}
		r.locks = append(r.locks, lock)
	}
	return nil
}

// Release ends the reservation.
func (r *PortReservation) Release() {
	for _, lock := range r.locks {
		lock.Close()
	}
}
