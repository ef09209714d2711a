package netfault

import (
	"context"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/chaos/sandbox"
)

var (
	firstIP  = netip.MustParseAddr("127.1.0.1")
	secondIP = netip.MustParseAddr("127.1.0.2")
	// sandboxError is why the tests could not run in their own network namespace.
	sandboxError error
)

func TestMain(m *testing.M) {
	if !sandbox.IsInside() {
		var exitCode int
		if exitCode, sandboxError = sandbox.RunSelf(context.Background()); sandboxError == nil {
			os.Exit(exitCode)
		}
	} else if err := sandbox.Initialize(); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

func prepareNetwork(t *testing.T, program string) (setConditions func(Conditions)) {
	if sandboxError != nil {
		t.Skip(sandboxError)
	}
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
	var network Network
	setConditions = func(conditions Conditions) {
		if err := network.SetConditions(conditions); err != nil {
			t.Fatal(err)
		}
	}
	t.Cleanup(func() { setConditions(Conditions{}) })
	return setConditions
}

func listenUDP(t *testing.T, address netip.Addr) *net.UDPConn {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: address.AsSlice()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

// measureDeliveredPercent sends 100 packets, and fails the test if the sender sees an error.
func measureDeliveredPercent(t *testing.T, source, destination netip.Addr) (percent int) {
	sender, receiver := listenUDP(t, source), listenUDP(t, destination)
	for range 100 {
		if _, err := sender.WriteTo([]byte{0}, receiver.LocalAddr()); err != nil {
			t.Fatal(err)
		}
	}
	for ; receiver.SetReadDeadline(time.Now().Add(500*time.Millisecond)) == nil; percent++ {
		if _, err := receiver.Read(make([]byte, 1)); err != nil {
			break
		}
	}
	return percent
}

func TestDropsAreSilentAndOneWay(t *testing.T) {
	setConditions := prepareNetwork(t, "nft")
	drops := []Drop{{Sources: []netip.Addr{firstIP}, Destinations: []netip.Addr{secondIP}, Percent: 100}}
	setConditions(Conditions{Drops: drops})
	if forward, reverse := measureDeliveredPercent(t, firstIP, secondIP), measureDeliveredPercent(t, secondIP, firstIP); forward != 0 || reverse != 100 {
		t.Errorf("%d%% arrived forward and %d%% in reverse, expected 0%% and 100%%", forward, reverse)
	}
	drops[0].Percent = 50
	setConditions(Conditions{Drops: drops})
	if percent := measureDeliveredPercent(t, firstIP, secondIP); percent < 20 || percent > 80 {
		t.Errorf("%d%% arrived, expected about 50%%", percent)
	}
	setConditions(Conditions{})
	if percent := measureDeliveredPercent(t, firstIP, secondIP); percent != 100 {
		t.Errorf("%d%% arrived after healing", percent)
	}
}

func TestCapLimitsEachDirection(t *testing.T) {
	const bytesPerSecond = 500_000
	setConditions := prepareNetwork(t, "tc")
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: secondIP.AsSlice()})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, capped := range []netip.Addr{firstIP, secondIP} {
		setConditions(Conditions{Caps: []Cap{{Address: capped, BytesPerSecond: bytesPerSecond}}})
		start := time.Now()
		sender, err := net.DialTCP("tcp", &net.TCPAddr{IP: firstIP.AsSlice()}, listener.Addr().(*net.TCPAddr))
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			defer sender.Close()
			_, _ = sender.Write(make([]byte, bytesPerSecond)) // The receiver checks the byte count.
		}()
		receiver, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		byteCount, err := io.Copy(io.Discard, receiver)
		receiver.Close()
		if elapsed := time.Since(start); err != nil || byteCount != bytesPerSecond || elapsed < time.Second/2 {
			t.Errorf("with %s capped, %d bytes took %v with error %v, expected about 1s", capped, byteCount, elapsed, err)
		}
	}
}

func TestUsedNamespaceIsRejected(t *testing.T) {
	if sandboxError != nil {
		t.Skip(sandboxError)
	}
	if sandbox.Initialize() == nil {
		t.Error("Initialize accepted a namespace whose loopback interface is up")
	}
}
