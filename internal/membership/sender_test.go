package membership

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/swim"
)

func TestSenderNeverWaitsForLookupAndSurvivesOutage(t *testing.T) {
	receiver := bindMember(t, "receiver").config
	socket, err := newPacketSocket(bindMember(t, "sender").config.Socket, nil)
	if err != nil {
		t.Fatal(err)
	}
	lookupResults := make(chan error)
	var goroutines sync.WaitGroup
	sender := newSender(socket, func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, <-lookupResults
	}, &goroutines, slog.New(slog.DiscardHandler))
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
	hostAddress := strings.Replace(receiver.Address, "127.0.0.1", "receiver.invalid", 1)

	sendText(hostAddress, "pending")
	sendText(receiver.Address, "literal")
	checkReceived("literal")
	lookupResults <- nil
	checkReceived("pending")
	goroutines.Wait()

	sender.resolutions[hostAddress].expiry = time.Time{}
	sendText(hostAddress, "during refresh")
	checkReceived("during refresh")
	lookupResults <- errors.New("DNS outage")
	goroutines.Wait()
	close(lookupResults)
	sendText(hostAddress, "after failed refresh")
	checkReceived("after failed refresh")
	goroutines.Wait()
}
