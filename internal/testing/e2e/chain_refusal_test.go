//go:build integration

package e2e

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// hang-3104. The packages native, throttle, forward and sequencer test the refusals that need an overload.
func TestSuccessorsOfEachRefusalAreAnsweredBeforeTheirDeadlines(t *testing.T) {
	t.Parallel()
	c := startLimitsCluster(t)
	const createCommand = "create --name depot-7 --scope append,read --topics scans,ledger --request-id-prefix depot-7/"
	tokenPaths := []string{c.issueToken(createCommand), c.issueToken(createCommand + " --max-rate 1000")}
	c.runCommand("topics", "create", "ledger", "--versioned")
	newAppend := func(requestID string, added event.Event, conditions event.Conditions) event.Append {
		request, err := event.NewAppend(requestID, "", added)
		requireNoError(t, err)
		request.Conditions, err = conditions.Encode()
		requireNoError(t, err)
		return request
	}
	scan, none := event.Event{Topic: "scans"}, event.Conditions{}
	malformed := newAppend("depot-7/a", scan, none)
	malformed.EventCount++
	refusedAppends := map[string]event.Append{
		"malformed":           malformed,
		"forbidden topic":     newAppend("depot-7/a", event.Event{Topic: "payments"}, none),
		"forbidden ID":        newAppend("depot-8/a", scan, none),
		"request ID conflict": newAppend("depot-7/first", scan, none),
		"missing version":     newAppend("depot-7/a", event.Event{Topic: "ledger", Key: []byte("P1")}, none),
		"version conflict":    newAppend("depot-7/a", event.Event{Topic: "ledger", Key: []byte("P1"), Version: 7}, none),
		"fence":               newAppend("depot-7/a", scan, event.Conditions{Fence: event.Fence{Name: "absent", Epoch: 7}}),
		"cursor move":         newAppend("depot-7/a", scan, event.Conditions{Cursor: event.CursorMove{Name: "absent", From: 1, To: 2}}),
	}
	for _, tokenPath := range tokenPaths {
		for _, memberName := range []string{"gateway-1", "voter-1"} {
			loaded, err := credentials.LoadClient(credentials.ClientSource{CAFile: c.GetClientSource().CAFile, TokenFile: tokenPath})
			requireNoError(t, err)
			dialer := transport.Dialer{Identity: &transport.Identity{Security: transport.Security{Client: loaded}}}
			conn, err := dialer.Dial(newWaitContext(t), c.GetMember(memberName).Address, transport.ChannelClient)
			requireNoError(t, err)
			t.Cleanup(conn.Close)
			for name, refused := range refusedAppends {
				requireRefusedChain(t, memberName+", "+name, conn, refused, newAppend("depot-7/b", scan, none), newAppend("depot-7/c", scan, none))
			}
		}
	}
	c.expectNewEvents()
}

// requireRefusedChain sends appends as one chain, and requires all refusals within half of their timeout.
func requireRefusedChain(t *testing.T, subject string, conn *transport.Conn, appends ...event.Append) {
	t.Helper()
	chainID := chain.NewID()
	for sequence, added := range appends {
		request := clientproto.Request{
			Kind: clientproto.KindAppend, ID: clientproto.CorrelationID(sequence), Timeout: service.MaxTimeout,
			Append: added, ChainPosition: chain.Position{ChainID: chainID, Sequence: uint64(sequence)},
		}
		requireNoError(t, conn.Send(request.Kind, request.Encode(nil)))
	}
	conn.SetReceiveDeadline(time.Now().Add(service.MaxTimeout / 2))
	for answeredCount := range appends {
		frame, err := conn.Receive()
		if err != nil {
			t.Fatalf("%s: only %d of %d appends were answered: %v", subject, answeredCount, len(appends), err)
		}
		reply, err := clientproto.DecodeReply(frame)
		requireNoError(t, err)
		if reply.Problem == nil || reply.Problem.Code == problem.OutcomeUnknown {
			t.Errorf("%s: append %d got %v, expected a refusal", subject, reply.ID, reply.Err())
		}
	}
}
