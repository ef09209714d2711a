package localcluster

import (
	"fmt"
	"net"
	"net/netip"
	"syscall"
)

const (
	// firstEphemeralPort starts Linux's default range of source ports. Any outgoing connection
	// can take a port in that range while its member is down.
	firstEphemeralPort = 32768

	firstReservablePort = 12000
	portsPerBlock       = 32
)

// UsesEphemeralPorts reports whether outgoing connections may compete for members' ports.
func (c Config) UsesEphemeralPorts() bool { return c.getLastPort() >= firstEphemeralPort }

// checkPorts verifies that every member can bind its ports. Without it, the members that can
// bind theirs would join whichever cluster holds the voters' ports, and look ready.
func checkPorts(config Config) error {
	// A concurrent fork would inherit a probe's socket, and hold the port until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for index := range config.CountMembers() {
		if err := probeMemberPorts(config.getAddress(index)); err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d: %w; free that port, or choose another --base-port",
				config.BasePort, config.getLastPort(), err)
		}
	}
	return nil
}

func probeMemberPorts(address netip.AddrPort) error {
	for _, tcpAddress := range []netip.AddrPort{address, getHTTPAddress(address)} {
		listener, err := net.Listen("tcp", tcpAddress.String())
		if err != nil {
			return err
		}
		listener.Close()
	}
	socket, err := net.ListenPacket("udp", address.String())
	if err != nil {
		return err
	}
	return socket.Close()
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
