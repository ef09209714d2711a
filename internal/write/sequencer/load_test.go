package sequencer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestStorageFullRefusesOnlyNewRequestIDs(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	ordered := h.submitAppend("x", "")
	h.changeAdmission(AdmissionPaused)
	queued := h.submitAppend("y", "")
	h.requireUnanswered(queued)
	h.changeAdmission(AdmissionStorageFull)
	h.requireError(problem.StorageFull, queued, h.submitAppend("z", ""))
	duplicate := h.submitAppend("old", "")
	h.finishLookups()
	h.commitAll()
	h.requireReceipt(duplicate, 0, true)
	h.requireReceipt(ordered, 1, false)
	h.changeAdmission(AdmissionOpen)
	h.requireLog("x")
}

func TestLargestAppendsGetTheirOwnBatches(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	h.changeAdmission(AdmissionPaused)
	h.submitAppend("small", "")
	for _, requestID := range []string{"x", "y"} {
		h.submitCall(h.prepareCall(event.Append{RequestID: requestID, EventCount: 1, Payload: make([]byte, event.MaxPayloadBytes)}, testTimeout))
	}
	h.changeAdmission(AdmissionOpen)
	h.requireLog("small", "x", "y")
}

// loadScenario is Poisson arrivals at a log that commits a batch commitLatency after it has
// spent appendCost on each of its appends.
type loadScenario struct {
	limits                                       Limits
	appendsPerSecond                             float64
	duration, timeout, commitLatency, appendCost time.Duration
}

type loadResult struct {
	// latencies of the acknowledged appends are sorted.
	latencies                                      []time.Duration
	batchCount, immediateRefusalCount, failedCount int
}

func simulateLoad(scenario loadScenario) (result loadResult) {
	type scheduledCommit struct {
		instant     clock.Instant
		logPosition event.LogPosition
	}
	var commits []scheduledCommit
	var now, nextArrival, busyUntil clock.Instant
	random, s := rand.New(rand.NewPCG(1, 2)), New(scenario.limits, event.LogPosition{Index: 1, Term: 1})
	for number := 0; now.Sub(0) < scenario.duration; number++ {
		if len(commits) > 0 && commits[0].instant <= nextArrival {
			s.Commit(commits[0].instant, commits[0].logPosition)
			s.SetIndexedOffset(commits[0].logPosition.EndOffset)
			now, commits = commits[0].instant, commits[1:]
		} else {
			now, nextArrival = nextArrival, nextArrival.Add(time.Duration(random.ExpFloat64()*1e9/scenario.appendsPerSecond))
			start := now
			request := Request{Append: event.Append{RequestID: strconv.Itoa(number), EventCount: 1}, Deadline: now.Add(scenario.timeout), AbsentBefore: s.ids.indexedOffset}
			request.Address = newAddress(func(_ event.Receipt, err error) {
				switch {
				case err == nil:
					result.latencies = append(result.latencies, now.Sub(start))
				case now == start && errors.Is(err, problem.Overloaded):
					result.immediateRefusalCount++
				default:
					result.failedCount++
				}
			})
			s.Submit(now, []Request{request})
		}
		for batch := s.NextBatch(now, 0); batch != nil; batch = s.NextBatch(now, 0) {
			busyUntil = max(busyUntil, now).Add(time.Duration(len(batch.Appends)) * scenario.appendCost)
			commits = append(commits, scheduledCommit{instant: busyUntil.Add(scenario.commitLatency), logPosition: event.LogPosition{Index: s.lastIndex, EndOffset: s.endOffset}})
			result.batchCount++
		}
		s.TakeReplies().Deliver(0)
	}
	slices.Sort(result.latencies)
	return result
}

func TestGoodputIsFlatUnderOverload(t *testing.T) {
	const capacityPerSecond = 10_000
	limits := GetDefaultLimits()
	limits.MaxPendingBytes, limits.MaxInflightBytes, limits.BatchBytes = 1<<20, 2<<10, 512 // A full queue takes 260 ms.
	for _, timeout := range []time.Duration{testTimeout, 100 * time.Millisecond} {
		for _, overloadFactor := range []float64{2, 5} {
			result := simulateLoad(loadScenario{
				limits: limits, appendsPerSecond: overloadFactor * capacityPerSecond, duration: time.Second,
				timeout: timeout, commitLatency: 2 * time.Millisecond, appendCost: time.Second / capacityPerSecond,
			})
			if len(result.latencies) < capacityPerSecond*99/100 || timeout == testTimeout && (result.failedCount > 0 || result.immediateRefusalCount == 0) {
				t.Errorf("timeout %v at %vx: %d acknowledged, %d refused at once, %d failed later",
					timeout, overloadFactor, len(result.latencies), result.immediateRefusalCount, result.failedCount)
			}
		}
	}
}

func TestIdleLogAddsNoBatchingDelay(t *testing.T) {
	result := simulateLoad(loadScenario{limits: GetDefaultLimits(), appendsPerSecond: 50, duration: 10 * time.Second, timeout: testTimeout, commitLatency: time.Millisecond})
	if slowest := slices.Max(result.latencies); slowest != time.Millisecond {
		t.Fatalf("the slowest append took %v of virtual time, expected the commit latency", slowest)
	}
}

func TestDistantVotersCostOneRoundTrip(t *testing.T) {
	for _, pipelineDepth := range []int{1, 4} {
		for _, commitLatency := range []time.Duration{20 * time.Millisecond, 70 * time.Millisecond, 150 * time.Millisecond} {
			limits := GetDefaultLimits()
			limits.PipelineDepth = pipelineDepth
			result := simulateLoad(loadScenario{limits: limits, appendsPerSecond: 10_000, duration: 3 * time.Second, timeout: testTimeout, commitLatency: commitLatency})
			if wait := result.latencies[len(result.latencies)*95/100] - commitLatency; wait > max(3*time.Millisecond, commitLatency/20) {
				t.Errorf("with a depth of %d and commits of %v, 5%% of the appends wait over %v for a batch", pipelineDepth, commitLatency, wait)
			}
		}
	}
}

func TestWindowGrowsWithTheDistanceOfTheVoters(t *testing.T) {
	const commitLatency, commitCount = 40 * time.Millisecond, 50
	limits := GetDefaultLimits()
	limits.MaxInflightBytes, limits.BatchBytes = 16<<10, 2<<10
	request := event.Append{RequestID: "10000", EventCount: 1}
	windowCount := limits.MaxInflightBytes / request.Size()
	result := simulateLoad(loadScenario{
		limits: limits, appendsPerSecond: 5 * float64(windowCount) / commitLatency.Seconds(), duration: commitCount * commitLatency,
		timeout: time.Minute, commitLatency: commitLatency,
	})
	if growth := float64(len(result.latencies)) / float64(commitCount*windowCount); growth < maxWindowGrowth-1 || growth > maxWindowGrowth+0.5 {
		t.Errorf("each round trip commits %.2f times MaxInflightBytes, expected %d", growth, maxWindowGrowth)
	}
}

// BenchmarkWindowPolicy reports the virtual time that appends wait for a batch at peak load.
func BenchmarkWindowPolicy(b *testing.B) {
	const commitLatency, unlimitedDepth = 4 * time.Millisecond, 1 << 20
	for _, policy := range [][2]int{{unlimitedDepth, 1}, {unlimitedDepth, 4}, {unlimitedDepth, 16}, {unlimitedDepth, 64}, {2, 64}, {4, 64}, {8, 64}} {
		b.Run(fmt.Sprintf("PipelineDepth=%d/MaxInflightBatches=%d", policy[0], policy[1]), func(b *testing.B) {
			limits := GetDefaultLimits()
			limits.PipelineDepth, limits.MaxInflightBatches = policy[0], policy[1]
			var result loadResult
			for b.Loop() {
				result = simulateLoad(loadScenario{limits: limits, appendsPerSecond: 70_000, duration: time.Second, timeout: testTimeout, commitLatency: commitLatency})
			}
			b.ReportMetric(float64(result.batchCount), "batches/s")
			for _, percentile := range []int{50, 99} {
				wait := result.latencies[len(result.latencies)*percentile/100] - commitLatency
				b.ReportMetric(float64(wait.Microseconds()), fmt.Sprintf("p%d-wait-µs", percentile))
			}
		})
	}
}
