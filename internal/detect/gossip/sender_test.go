package gossip

import (
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/detect/swim"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/net/transport/dnstest"
)

func TestSenderNeverWaitsForLookupAndSurvivesOutage(t *testing.T) {
	const host = "receiver.quorlog.test"
	receiver := bindMember(t, "receiver").config
	socket, err := newPacketSocket(bindMember(t, "sender").config.Socket, nil)
	if err != nil {
		t.Fatal(err)
	}
	var nameServer dnstest.Server
	nameServer.SetRecord(host, "127.0.0.1")
	nameServer.SetFault(false, time.Second)
	var goroutines sync.WaitGroup
	resolver := &transport.Resolver{System: nameServer.NewResolver()}
	sender := newSender(socket, resolver, &goroutines, slog.New(slog.DiscardHandler))
	sendText := func(address, text string) {
		sender.sendPackets(t.Context(), []swim.Message{{Address: address, Payload: []byte(text)}})
	}
	checkReceived := func(expected string) {
		t.Helper()
		buffer := make([]byte, 64)
		_ = receiver.Socket.SetReadDeadline(time.Now().Add(30 * time.Second))
		if length, err := receiver.Socket.Read(buffer); err != nil || string(buffer[:length]) != expected {
			t.Fatalf("received %q with error %v, expected %q", buffer[:length], err, expected)
		}
	}
	hostAddress := strings.Replace(receiver.Address, "127.0.0.1", host, 1)

	sendText(hostAddress, "pending")
	sendText(receiver.Address, "literal")
	checkReceived("literal")
	checkReceived("pending")
	goroutines.Wait()

	nameServer.SetFault(true, 0)
	resolver.Refresh(hostAddress)
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if _, err := resolver.GetIPs(host); err != nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("no lookup failed within 30 s")
		}
	}
	sendText(hostAddress, "after failed refresh")
	checkReceived("after failed refresh")
	nameServer.SetFault(true, time.Hour)
	resolver.Refresh(hostAddress)
	sendText(hostAddress, "during refresh")
	checkReceived("during refresh")
}
