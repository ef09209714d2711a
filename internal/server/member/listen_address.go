package member

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
)

// listenAddresses keeps the last resolution of each listen address, for a start during a DNS outage. It is safe for concurrent use.
type listenAddresses struct {
	// changed reports that a lookup has ended after its timeout, with another result than the one that was bound.
	changed notify.Signal

	mutex    sync.Mutex
	resolved map[string]netip.AddrPort
	// hasChanged allows one report in a process, because a name server may rotate its answers.
	hasChanged bool
	// slowUntil lets the addresses of one start share listenLookupTimeout.
	slowUntil time.Time
}

func newListenAddresses(stored map[string]netip.AddrPort) *listenAddresses {
	addresses := &listenAddresses{changed: notify.NewSignal(), resolved: map[string]netip.AddrPort{}}
	maps.Copy(addresses.resolved, stored)
	return addresses
}

func (l *listenAddresses) listResolved() map[string]netip.AddrPort {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.resolved)
}

// resolveAddress returns the last resolution if the lookup fails, or if it is slow and this host still has that IP address.
func (l *listenAddresses) resolveAddress(address string) (netip.AddrPort, error) {
	l.mutex.Lock()
	last, remaining := l.resolved[address], listenLookupTimeout
	if time.Now().Before(l.slowUntil) {
		remaining = 0
	}
	l.mutex.Unlock()
	var timeout <-chan time.Time
	if last.IsValid() && isBindable(last.Addr()) {
		timeout = time.After(remaining)
	}
	result := startLookup(address)
	select {
	case found := <-result:
		if found.err != nil && last.IsValid() {
			return last, nil
		}
		l.recordLookup(address, found, false)
		return found.address, found.err
	case <-timeout:
		go func() { l.recordLookup(address, <-result, true) }()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.slowUntil = time.Now().Add(listenLookupTimeout)
		return last, nil
	}
}

func (l *listenAddresses) recordLookup(address string, found lookupResult, isLate bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if found.err != nil || found.address == l.resolved[address] {
		return
	}
	l.resolved[address] = found.address
	if isLate && !l.hasChanged {
		l.hasChanged = true
		l.changed.Notify()
	}
}

// WaitForListenChange returns true if the host name of a listen address turns out to have another IP address than the bound one.
// The next Open binds that. It returns false when ctx ends.
func (h *Host) WaitForListenChange(ctx context.Context) bool {
	return notify.Wait(ctx, h.Config.Retained.listenAddresses.changed)
}

type lookupResult struct {
	address netip.AddrPort
	err     error
}

func startLookup(address string) <-chan lookupResult {
	result := make(chan lookupResult, 1)
	go func() {
		resolved, err := net.ResolveTCPAddr("tcp", address)
		result <- lookupResult{resolved.AddrPort(), err}
	}()
	return result
}

// isBindable reports whether this host has ip.
func isBindable(ip netip.Addr) bool {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 0)))
	if err == nil {
		socket.Close()
	}
	return err == nil
}

// resolveListenAddress checks the IP address that will be bound, because a host name can resolve to any.
func resolveListenAddress(flag, address string, hasCredentials bool, known *listenAddresses) (*net.TCPAddr, error) {
	found, err := known.resolveAddress(address)
	if err != nil {
		return nil, fmt.Errorf("%s %q: %w", flag, address, err)
	}
	resolved := net.TCPAddrFromAddrPort(found)
	if !resolved.IP.IsLoopback() && !hasCredentials {
		return nil, fmt.Errorf("%s %q is not a loopback address, and anyone who reaches it could read and change the log; "+
			"create credentials with `quorlog init` and pass --credentials DIR, or use 127.0.0.1", flag, address)
	}
	return resolved, nil
}

// ListensOnLoopback reports whether only this machine can reach the member. It is false if the name server does not answer at once.
func (c *Config) ListensOnLoopback() bool {
	select {
	case found := <-startLookup(c.ListenAddress):
		return found.err == nil && found.address.Addr().Unmap().IsLoopback()
	case <-time.After(loopbackLookupTimeout):
		return false
	}
}
