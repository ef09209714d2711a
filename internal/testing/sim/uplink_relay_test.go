package sim

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// connectRelay makes the second gateway the relay of the first. copyCount counts the requests
// that any gateway then sends to a voter.
func (s *script) connectRelay() (gateway, relay *uplink, copyCount *int) {
	gateway, relay, copyCount = s.gateways[0], s.gateways[1], new(int)
	gateway.relay, gateway.isRelayNeeded = relay, true
	for _, reader := range s.followers {
		reader.stop() // Their commit confirmations are requests too.
	}
	s.runFor(2 * redialInterval)
	s.interceptRequest = func(func()) bool {
		*copyCount++
		return false
	}
	return gateway, relay, copyCount
}

func TestPausedRelayIsBypassedInOrder(t *testing.T) {
	runScript(t, func(s *script) {
		gateway, relay, _ := s.connectRelay()
		relay.pause()
		first, second := s.submitAppend(gateway, "first", ""), s.submitAppend(gateway, "second", "first")
		s.runFor(100 * time.Millisecond)
		s.expectTrue(first.Receipt.Offset == 1 && second.Receipt.Offset == 2, "both appends are acknowledged in order")
	})
}

func TestRefusalBecomesUnknownWhileRelayHoldsCopy(t *testing.T) {
	runScript(t, func(s *script) {
		gateway, relay, _ := s.connectRelay()
		relay.pause()
		second := s.submitAppend(gateway, "second", "first")
		s.expectTrue(s.waitForOutcome(second).hasCode(problem.OutcomeUnknown), "the outcome is unknown")
		s.commitAppend("first")
		relay.resume()
		s.waitUntil("the relay's copy commits", func() bool { return s.isCommitted("second") })
	})
}

func TestPausedLeaderCausesNoBypass(t *testing.T) {
	runScript(t, func(s *script) {
		gateway, _, copyCount := s.connectRelay()
		s.a.pause()
		call := s.submitAppend(gateway, "entry", "")
		s.expectTrue(*copyCount == 0, "the first copy goes to the relay")
		s.runFor(toleratedPause)
		s.a.resume()
		s.expectTrue(s.waitForOutcome(call).Problem == nil && *copyCount == 1, "the only copy is acknowledged")
	})
}

func TestRelayThatIsCutOffFromVotersIsBypassed(t *testing.T) {
	runScript(t, func(s *script) {
		gateway, relay, _ := s.connectRelay()
		for _, v := range s.voters {
			s.network.cutBothWays(relay.host, v.host)
		}
		call := s.submitAppend(gateway, "entry", "")
		s.runFor(time.Second)
		s.expectTrue(call.isDone && call.Problem == nil, "the append is acknowledged")
	})
}
