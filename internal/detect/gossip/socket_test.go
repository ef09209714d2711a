package gossip

import (
	"net"
	"testing"
	"time"
)

// The loop sends only between reads, so a resumed process must not handle its whole backlog in one.
func TestBacklogIsReadInSmallSteps(t *testing.T) {
	const backlogCount, maxStepCount = 100, 10
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	receivedCount := 0
	socket, err := newPacketSocket(conn, func([]byte) { receivedCount++ })
	if err != nil {
		t.Fatal(err)
	}
	for range backlogCount {
		socket.sendPacket(conn.LocalAddr().(*net.UDPAddr).AddrPort(), []byte{0})
	}
	if err := conn.SetReadDeadline(time.Now().Add(10 * time.Second)); err != nil {
		t.Fatal(err)
	}
	for receivedCount < backlogCount {
		previousCount := receivedCount
		err := socket.receivePackets()
		if stepCount := receivedCount - previousCount; err != nil || stepCount == 0 || stepCount > maxStepCount {
			t.Fatalf("one read handled %d packets and returned %v, expected 1 to %d", stepCount, err, maxStepCount)
		}
		if expected := receivedCount < backlogCount; socket.hasBacklog != expected {
			t.Fatalf("hasBacklog is %v after %d of %d packets, expected %v", socket.hasBacklog, receivedCount, backlogCount, expected)
		}
	}
}
