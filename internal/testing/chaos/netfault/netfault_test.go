package netfault

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/testing/chaos/sandbox"
)

var (
	firstIP  = netip.MustParseAddr("127.1.0.1")
	secondIP = netip.MustParseAddr("127.1.0.2")
	// sandboxError is why the tests could not run in their own network namespace.
	sandboxError error
)

func TestMain(m *testing.M) {
	if IsDelayProcess() {
		if err := RunDelayProcess(); err != nil {
			log.Fatal(err)
		}
		return
	}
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

func TestDropsEndAfterTheirDuration(t *testing.T) {
	setConditions := prepareNetwork(t, "nft")
	sources, destinations := []netip.Addr{firstIP}, []netip.Addr{secondIP}
	setConditions(Conditions{Drops: []Drop{{sources, destinations, 100, time.Hour}, {destinations, sources, 100, 100 * time.Millisecond}}})
	// The first measurement takes 500 ms.
	if forward, reverse := measureDeliveredPercent(t, firstIP, secondIP), measureDeliveredPercent(t, secondIP, firstIP); forward != 0 || reverse != 100 {
		t.Errorf("%d%% arrived forward and %d%% in reverse, expected 0%% and 100%%", forward, reverse)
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

func TestDelayHoldsPacketsInOrder(t *testing.T) {
	const packetCount = 100
	latency := Latency{Minimum: 200 * time.Millisecond, Jitter: 50 * time.Millisecond}
	setConditions := prepareNetwork(t, "nft")
	setConditions(Conditions{Delays: []Delay{{Sources: []netip.Addr{firstIP}, Destinations: []netip.Addr{secondIP}, Latency: latency}}})
	sender, receiver := listenUDP(t, firstIP), listenUDP(t, secondIP)
	start := time.Now()
	for index := range byte(packetCount) {
		if _, err := sender.WriteTo([]byte{index}, receiver.LocalAddr()); err != nil {
			t.Fatal(err)
		}
	}
	if err := receiver.SetReadDeadline(start.Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	for index := range byte(packetCount) {
		packet := make([]byte, 1)
		if _, err := receiver.Read(packet); err != nil || packet[0] != index || time.Since(start) < latency.Minimum {
			t.Fatalf("packet %d arrived at index %d after %v with error %v, expected at least %v", packet[0], index, time.Since(start), err, latency.Minimum)
		}
	}
}

func TestDelayIsOneWayAndHealingDeliversHeldPackets(t *testing.T) {
	setConditions := prepareNetwork(t, "nft")
	setConditions(Conditions{Delays: []Delay{{Sources: []netip.Addr{firstIP}, Destinations: []netip.Addr{secondIP}, Latency: Latency{Minimum: 10 * time.Minute}}}})
	sender, receiver := listenUDP(t, firstIP), listenUDP(t, secondIP)
	if _, err := sender.WriteTo([]byte{0}, receiver.LocalAddr()); err != nil {
		t.Fatal(err)
	}
	if forward, reverse := measureDeliveredPercent(t, firstIP, secondIP), measureDeliveredPercent(t, secondIP, firstIP); forward != 0 || reverse != 100 {
		t.Errorf("%d%% arrived forward and %d%% in reverse, expected 0%% and 100%%", forward, reverse)
	}
	setConditions(Conditions{})
	if err := receiver.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	if _, err := receiver.Read(make([]byte, 1)); err != nil {
		t.Errorf("the held packet did not arrive after healing: %v", err)
	}
}

// The stream is long enough for TCP to send packets of the maximum size, with segmentation offload.
func TestDelayCarriesALongStreamIntact(t *testing.T) {
	setConditions := prepareNetwork(t, "nft")
	setConditions(Conditions{Delays: []Delay{{Sources: []netip.Addr{firstIP}, Destinations: []netip.Addr{secondIP}, Latency: Latency{Minimum: 5 * time.Millisecond}}}})
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: secondIP.AsSlice()})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, err := net.DialTCP("tcp", &net.TCPAddr{IP: firstIP.AsSlice()}, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	sent := make([]byte, 32<<20)
	_, _ = rand.Read(sent) // It never fails.
	go func() {
		defer sender.Close()
		_, _ = sender.Write(sent) // The receiver checks the content.
	}()
	receiver, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	if received, err := io.ReadAll(receiver); err != nil || !bytes.Equal(received, sent) {
		t.Errorf("received %d bytes with error %v, expected the %d that were sent", len(received), err, len(sent))
	}
}
