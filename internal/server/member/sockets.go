package member

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"strconv"
	"syscall"
	"time"
)

// sockets are a member's bound ports.
type sockets struct {
	native *net.TCPListener
	// gossip has the same address as native.
	gossip *net.UDPConn
	http   *net.TCPListener
	// kafka may be nil.
	kafka *net.TCPListener
	// urlPrefix has the scheme of http.
	urlPrefix string
}

func bindSockets(config Config) (*sockets, error) {
	nativeAddress, err := resolveListenAddress("--listen", config.ListenAddress, config.CredentialsDirectory != "", config.Retained.listenAddresses)
	if err != nil {
		return nil, err
	}
	httpAddress, err := resolveListenAddress("--http-listen", config.HTTPListenAddress, config.CredentialsDirectory != "", config.Retained.listenAddresses)
	if err != nil {
		return nil, err
	}
	s := &sockets{urlPrefix: "http://"}
	if config.CredentialsDirectory != "" {
		s.urlPrefix = "https://"
	}
	if s.native, err = net.ListenTCP("tcp", nativeAddress); err != nil {
		return nil, describeBindError("--listen", err)
	}
	if s.gossip, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(getAddress(s.native).AddrPort())); err != nil {
		s.native.Close()
		return nil, describeBindError("--listen", err)
	}
	if s.http, err = net.ListenTCP("tcp", httpAddress); err != nil {
		s.native.Close()
		s.gossip.Close()
		return nil, describeBindError("--http-listen", err)
	}
	if err := s.bindKafka(config); err != nil {
		s.closeAll()
		return nil, err
	}
	return s, nil
}

// resolveListenAddress checks the IP address that will be bound, because a host name can resolve to any.
// It records the result in lastResolved, and takes it from there if the lookup fails or is slow.
func resolveListenAddress(flag, address string, hasCredentials bool, lastResolved map[string]netip.AddrPort) (*net.TCPAddr, error) {
	last, timeout := lastResolved[address], time.Duration(math.MaxInt64)
	if last.IsValid() && isBindable(last.Addr()) {
		timeout = listenLookupTimeout
	}
	resolved, err := resolveWithin(timeout, address)
	if err == nil {
		lastResolved[address] = resolved.AddrPort()
	} else if last.IsValid() {
		resolved = net.TCPAddrFromAddrPort(last)
	} else {
		return nil, fmt.Errorf("%s %q: %w", flag, address, err)
	}
	if !resolved.IP.IsLoopback() && !hasCredentials {
		return nil, fmt.Errorf("%s %q is not a loopback address, and anyone who reaches it could read and change the log; "+
			"create credentials with `quorlog init` and pass --credentials DIR, or use 127.0.0.1", flag, address)
	}
	return resolved, nil
}

// resolveWithin is net.ResolveTCPAddr with a timeout.
func resolveWithin(timeout time.Duration, address string) (*net.TCPAddr, error) {
	var resolved *net.TCPAddr
	result := make(chan error, 1)
	go func() {
		var err error
		resolved, err = net.ResolveTCPAddr("tcp", address)
		result <- err
	}()
	select {
	case err := <-result:
		return resolved, err
	case <-time.After(timeout):
		return nil, os.ErrDeadlineExceeded
	}
}

// isBindable reports whether this host still has ip.
func isBindable(ip netip.Addr) bool {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 0)))
	if err == nil {
		socket.Close()
	}
	return err == nil
}

func describeBindError(flag string, err error) error {
	if errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%s: %w; stop the process that uses the port, or choose another", flag, err)
	}
	return fmt.Errorf("%s: %w", flag, err)
}

func getAddress(listener *net.TCPListener) *net.TCPAddr { return listener.Addr().(*net.TCPAddr) }

// getSourceIP returns the local address for outgoing connections, or nil to let the kernel choose.
func (s *sockets) getSourceIP() net.IP {
	if ip := getAddress(s.native).IP; !ip.IsUnspecified() {
		return ip
	}
	return nil
}

func (s *sockets) getHTTPURL(advertiseAddress string) string {
	return s.urlPrefix + getClientAddress(s.http, advertiseAddress)
}

// getClientAddress replaces a wildcard host by that of advertiseAddress, which is valid.
func getClientAddress(listener *net.TCPListener, advertiseAddress string) string {
	address := getAddress(listener)
	if !address.IP.IsUnspecified() {
		return address.String()
	}
	host, _, _ := net.SplitHostPort(advertiseAddress)
	return net.JoinHostPort(host, strconv.Itoa(address.Port))
}

func (s *sockets) closeAll() {
	s.native.Close()
	s.gossip.Close()
	s.http.Close()
	if s.kafka != nil {
		s.kafka.Close()
	}
}

// ListensOnLoopback reports whether only this machine can reach the member.
func (c *Config) ListensOnLoopback() bool {
	resolved, err := resolveWithin(listenLookupTimeout, c.ListenAddress)
	return err == nil && resolved.IP.IsLoopback()
}
