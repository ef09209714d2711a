package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"
)

func (d Dialer) connectAddress(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	dialer := net.Dialer{Control: func(network, address string, raw syscall.RawConn) error {
		// net.Dialer.Timeout would also fail a connect that has completed while this process waited for CPU.
		if d.ConnectTimeout > 0 {
			time.AfterFunc(d.ConnectTimeout, func() {
				if !isConnected(raw) {
					cancel(os.ErrDeadlineExceeded)
				}
			})
		}
		if d.SourceIP == nil {
			return nil
		}
		return deferPortSelection(network, address, raw)
	}}
	if d.SourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: d.SourceIP}
	}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	// The socket has its own timer for this deadline. If that fires first, callers would find ctx.Err() nil, and blame the peer.
	if deadline, hasDeadline := ctx.Deadline(); err != nil && hasDeadline && !time.Now().Before(deadline) {
		<-ctx.Done()
	}
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, os.ErrDeadlineExceeded) {
		// os.IsTimeout recognizes this type, and not the result of fmt.Errorf.
		return nil, os.NewSyscallError(fmt.Sprintf("connect to %s within %s", address, d.ConnectTimeout), cause)
	}
	return socket, err
}

// connectHost connects to the known addresses of a host name at once. If the lookup that runs
// meanwhile finds others, as after a move from a host that no longer answers, it adds those.
func (d Dialer) connectHost(ctx context.Context, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address)
	resolver := d.GetResolver()
	ips, lookupDone, err := resolver.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	type result struct {
		socket net.Conn
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, hasReturned := make(chan result), make(chan struct{})
	defer close(hasReturned)
	var triedIPs []netip.Addr
	var firstError error
	for pendingCount, mayStart := 0, true; ; {
		var fallback <-chan time.Time
		index := slices.IndexFunc(ips, func(ip netip.Addr) bool { return d.canReach(ip) && !slices.Contains(triedIPs, ip) })
		switch {
		case index >= 0 && mayStart:
			triedIPs, pendingCount, mayStart = append(triedIPs, ips[index]), pendingCount+1, false
			go func(ip netip.Addr) {
				socket, err := d.connectAddress(ctx, net.JoinHostPort(ip.String(), port))
				select {
				case results <- result{socket, err}:
				case <-hasReturned:
					if err == nil {
						_ = socket.Close()
					}
				}
			}(ips[index])
			continue
		case index >= 0:
			fallback = time.After(fallbackDelay)
		case pendingCount == 0:
			return nil, cmp.Or(firstError, fmt.Errorf("%s has the addresses %v, and none has the family of the local address %s", host, ips, d.SourceIP))
		}
		select {
		case received := <-results:
			if received.err == nil {
				return received.socket, nil
			}
			pendingCount, firstError, mayStart = pendingCount-1, cmp.Or(firstError, received.err), true
		case <-lookupDone:
			// An address that is still listed keeps its head start.
			ips, _ = resolver.getResult(host)
			lookupDone, mayStart = nil, !slices.Contains(ips, triedIPs[len(triedIPs)-1])
		case <-fallback:
			mayStart = true
		}
	}
}

func (d Dialer) canReach(ip netip.Addr) bool {
	return d.SourceIP == nil || (d.SourceIP.To4() != nil) == ip.Is4()
}
