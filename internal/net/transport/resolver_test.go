package transport

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/net/transport/dnstest"
)

const testHost = "peer.quorlog.test"

// hostFixture has a server on 127.0.0.1, which is the record of testHost.
type hostFixture struct {
	t          *testing.T
	nameServer dnstest.Server
	dialer     Dialer
	port       string
}

func newHostFixture(t *testing.T) *hostFixture {
	t.Parallel()
	f := &hostFixture{t: t}
	_, f.port, _ = net.SplitHostPort(startEchoServer(t, &Identity{Name: "server"}))
	f.nameServer.SetRecord(testHost, "127.0.0.1")
	f.dialer = Dialer{Identity: &Identity{}, Resolver: &Resolver{System: f.nameServer.NewResolver()}}
	return f
}

func (f *hostFixture) dialHost(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	conn, err := f.dialer.Dial(ctx, net.JoinHostPort(testHost, f.port), ChannelClient)
	if err == nil {
		conn.Abort()
	}
	return err
}

// completeLookup returns after a lookup that started during the call.
func (f *hostFixture) completeLookup() {
	for range 2 {
		_, lookupDone, _ := f.dialer.Resolver.refreshHost(testHost)
		<-lookupDone
	}
}

// startSilentListener fills the backlog of a listener at ip, whose kernel then drops each SYN.
func (f *hostFixture) startSilentListener(ip string) {
	listener, err := net.Listen("tcp", net.JoinHostPort(ip, f.port))
	requireError(f.t, err, nil)
	f.t.Cleanup(func() { listener.Close() })
	raw, err := listener.(*net.TCPListener).SyscallConn()
	requireError(f.t, err, nil)
	requireError(f.t, errors.Join(raw.Control(func(descriptor uintptr) { err = syscall.Listen(int(descriptor), 0) }), err), nil)
	queued, err := net.Dial("tcp", listener.Addr().String())
	requireError(f.t, err, nil)
	f.t.Cleanup(func() { queued.Close() })
}

func TestDialKeepsTheLastGoodAddress(t *testing.T) {
	f := newHostFixture(t)
	requireError(t, f.dialHost(time.Minute), nil)
	f.nameServer.SetRecord(testHost)
	for _, isFailing := range []bool{false, true} {
		f.nameServer.SetFault(isFailing, 0)
		f.completeLookup()
		requireError(t, f.dialHost(time.Minute), nil)
		if ips, err := f.dialer.Resolver.GetIPs(testHost); len(ips) != 1 || err == nil {
			t.Fatalf("GetIPs returned %v and error %v, expected one address and the lookup's error", ips, err)
		}
	}
}

func TestDialNeverWaitsForTheLookupOfAKnownHost(t *testing.T) {
	f := newHostFixture(t)
	requireError(t, f.dialHost(time.Minute), nil)
	f.nameServer.SetFault(true, time.Hour)
	requireError(t, f.dialHost(lookupTimeout/2), nil)

	// Failure detection needs the refusal at once, too.
	listener := listenLoopback(t)
	_, f.port, _ = net.SplitHostPort(listener.Addr().String())
	requireError(t, listener.Close(), nil)
	requireError(t, f.dialHost(lookupTimeout/2), syscall.ECONNREFUSED)
}

func TestLookupOutlastsTheTimeoutOfEachDial(t *testing.T) {
	f := newHostFixture(t)
	f.nameServer.SetFault(false, 5*time.Second)
	err := f.dialHost(time.Second)
	if !os.IsTimeout(err) {
		t.Fatalf("the first dial has error %v, expected a timeout", err)
	}
	for attempt := 0; attempt < 30 && err != nil; attempt++ {
		err = f.dialHost(time.Second)
	}
	requireError(t, err, nil)
}

func TestOneDialFollowsARecordAwayFromASilentAddress(t *testing.T) {
	f := newHostFixture(t)
	f.startSilentListener("127.0.0.2")
	f.nameServer.SetRecord(testHost, "127.0.0.2")
	f.completeLookup()
	f.nameServer.SetRecord(testHost, "127.0.0.1")
	requireError(t, f.dialHost(time.Minute), nil)
}

func TestRefusedDialRefreshesTheRecord(t *testing.T) {
	f := newHostFixture(t)
	f.nameServer.SetRecord(testHost, "127.0.0.2")
	f.completeLookup()
	f.nameServer.SetRecord(testHost, "127.0.0.1")
	err := f.dialHost(time.Minute)
	for deadline := time.Now().Add(time.Minute); errors.Is(err, syscall.ECONNREFUSED) && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		err = f.dialHost(time.Minute)
	}
	requireError(t, err, nil)
}

func TestDialTriesEveryAddressOfAHost(t *testing.T) {
	f := newHostFixture(t)
	f.startSilentListener("127.0.0.2")
	f.nameServer.SetRecord(testHost, "127.0.0.2", "127.0.0.3", "127.0.0.1")
	requireError(t, f.dialHost(time.Minute), nil)
}

func TestUnknownHostFailsWithTheLookupError(t *testing.T) {
	f := newHostFixture(t)
	f.nameServer.SetRecord(testHost)
	if lookupError, ok := errors.AsType[*net.DNSError](f.dialHost(time.Minute)); !ok || !lookupError.IsNotFound {
		t.Fatalf("the dial has error %v, expected that the host is not found", lookupError)
	}
	f.nameServer.SetRecord(testHost, "127.0.0.1")
	requireError(t, f.dialHost(time.Minute), nil)
}

func TestDialsShareLookups(t *testing.T) {
	f, startTime := newHostFixture(t), time.Now()
	var dials sync.WaitGroup
	for range 10 {
		dials.Go(func() {
			for range 20 {
				if err := f.dialHost(time.Minute); err != nil {
					t.Error(err)
				}
			}
		})
	}
	dials.Wait()
	if queryCount, limit := f.nameServer.CountQueries(), 1+int(time.Since(startTime)/minLookupInterval); queryCount > limit {
		t.Errorf("queryCount is %d, expected at most %d", queryCount, limit)
	}
}
