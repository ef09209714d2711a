package forward

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// runRandomSchedule drives a Forwarder over links that lose, delay and reorder messages and
// duplicate replies, against voters that answer at random. It returns the executed copies.
func runRandomSchedule(t *testing.T, seed uint64, resultCounts map[problem.Code]int) (executed []sentCopy) {
	random := rand.New(rand.NewPCG(seed, 0))
	codes := []problem.Code{"", problem.NotLeader, problem.NoQuorum, problem.OutcomeUnknown, problem.Overloaded, problem.Overloaded}
	h := newHarness(t, Config{Seed: random.Uint64()})
	var executedCodes []problem.Code
	mayBeStored := map[string]bool{}
	term, appendCount := 1, 0
	for range 400 {
		voter := voterNames[random.IntN(len(voterNames))]
		switch action := random.IntN(21); {
		case action == 20 && seed%2 == 0:
			h.connectRelay()
			h.isRelayAnswering = random.IntN(2) == 0
		case action == 19 && seed%4 == 0:
			h.relay.latency.Observe(time.Millisecond) // Without a sample, no append is overdue at the relay.
			h.advanceTime(relayPingDelay)
		case action < 3:
			appendCount++
			h.submitAppends(strconv.Itoa(appendCount))
		case action < 5:
			viewTerm := term - random.IntN(4)/3
			h.announceView(voter, makeView(event.Term(viewTerm), voterNames[viewTerm%len(voterNames)]))
		case action == 5:
			h.Connect(h.now, voter)
			term += random.IntN(2)
		case action == 6:
			delete(h.pingAnswers, voter)
			h.advanceTime(time.Duration(random.Int64N(int64(1500 * time.Millisecond))))
		case action < 13 && len(h.sends) > 0:
			index, code := random.IntN(len(h.sends)), codes[random.IntN(len(codes))]
			executed, executedCodes = append(executed, h.sends[index]), append(executedCodes, code)
			if code == "" || code == problem.OutcomeUnknown {
				mayBeStored[h.sends[index].Request.Append.RequestID] = true
			}
			h.sends = slices.Delete(h.sends, index, index+1)
		case len(executed) > 0:
			index := max(0, len(executed)-1-random.IntN(3))
			h.answerCopy(executed[index], executedCodes[index])
		}
		h.collectEffects()
	}
	h.advanceTime(service.DefaultTimeout)
	for _, inFlight := range h.sends {
		mayBeStored[inFlight.Request.Append.RequestID] = true
	}
	if len(h.results) != appendCount || h.pending.byteCount != 0 {
		t.Fatalf("seed %d: %d results and %d pending bytes, expected %d and 0", seed, len(h.results), h.pending.byteCount, appendCount)
	}
	for requestID, outcome := range h.results {
		code := getCode(outcome)
		resultCounts[code]++
		if code == problem.NotLeader || code != "" && code != problem.OutcomeUnknown && mayBeStored[requestID] {
			t.Fatalf("seed %d: append %s ended as %s (may be stored: %t)", seed, requestID, code, mayBeStored[requestID])
		}
	}
	return executed
}

func TestRandomSchedulesAreDeterministicAndStoreNoRefusedAppend(t *testing.T) {
	resultCounts := map[problem.Code]int{}
	for seed := range uint64(1000) {
		if !reflect.DeepEqual(runRandomSchedule(t, seed, resultCounts), runRandomSchedule(t, seed, resultCounts)) {
			t.Fatalf("seed %d gave two different runs", seed)
		}
	}
	for _, code := range []problem.Code{"", problem.NoQuorum, problem.OutcomeUnknown, problem.Overloaded} {
		if resultCounts[code] == 0 {
			t.Errorf("no schedule produced code %q", code)
		}
	}
}
