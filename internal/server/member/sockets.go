package member

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"strconv"
	"syscall"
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

func (s *sockets) getHTTPURL(config Config) string {
	return s.urlPrefix + cmp.Or(config.HTTPAdvertiseAddress, getClientAddress(s.http, config.AdvertiseAddress))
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
