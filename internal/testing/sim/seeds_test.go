package sim

import (
	"flag"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed    = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount    = flag.Uint64("seeds", 200, "how many seeds TestSeeds runs; 1 also prints a trace")
	isSafetyOnly = flag.Bool("safety-only", false, "TestSeeds ignores other failures and stops at the first violation of P1 to P6")
)

var safetyViolationPattern = regexp.MustCompile(`: (P[1-6][:,] .*)`)

func TestSeeds(t *testing.T) {
	if *seedCount == 1 {
		if _, err := RunSeed(*firstSeed, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	runSeeds(t, *firstSeed)
}

func TestSeedsWithAnArchive(t *testing.T) {
	if *seedCount > 1 {
		runSeeds(t, firstArchiveSeed+*firstSeed)
	}
}

func runSeeds(t *testing.T, lowestSeed uint64) {
	maxFailureCount := uint64(10)
	if *isSafetyOnly || flag.Lookup("test.failfast").Value.String() == "true" {
		maxFailureCount = 1
	}
	var startedCount, failureCount, eventCount, electionCount, stepCount, forwardedBatchCount, assignmentCount atomic.Uint64
	var remedyCounts [remedyCount]atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= *seedCount && failureCount.Load() < maxFailureCount; number = startedCount.Add(1) {
				seed := lowestSeed + number - 1
				result, err := RunSeed(seed, nil)
				if err != nil && (!*isSafetyOnly || safetyViolationPattern.MatchString(err.Error())) {
					failureCount.Add(1)
					t.Errorf("-first-seed %d -seeds 1: %v", seed, err)
				}
				remedyCounts[result.Remedy].Add(1)
				eventCount.Add(uint64(result.Commit.EndOffset))
				electionCount.Add(uint64(result.ElectionCount))
				assignmentCount.Add(uint64(result.AssignmentCount))
				stepCount.Add(result.StepCount)
				forwardedBatchCount.Add(uint64(result.ForwardedBatchCount))
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds: %d steps, %d elections, %d committed events, %d forwarded batches, %d assignments",
		*seedCount, stepCount.Load(), electionCount.Load(), eventCount.Load(), forwardedBatchCount.Load(), assignmentCount.Load())
	t.Logf("remedies after the faults: %d below feature level 4, %d wipes of an image beside an attested majority",
		remedyCounts[remedyBelowLevel4].Load(), remedyCounts[remedyWipe].Load())
	if !t.Failed() && (eventCount.Load() < 50**seedCount || electionCount.Load() < 2**seedCount ||
		*seedCount >= 100 && (forwardedBatchCount.Load() < *seedCount || 2*assignmentCount.Load() < *seedCount)) {
		t.Error("the runs commit too few events, hold too few elections, forward too few batches or assign too few slots to test anything")
	}
}

func TestEqualSeedsGiveEqualRuns(t *testing.T) {
	for seed := range uint64(10) {
		first, firstError := RunSeed(seed, nil)
		second, secondError := RunSeed(seed, nil)
		if first != second || firstError != nil || secondError != nil {
			t.Errorf("seed %d gave %+v (%v) and then %+v (%v)", seed, first, firstError, second, secondError)
		}
	}
}

// TestMain saves the collector's time: a run keeps a few megabytes, and allocates hundreds.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	m.Run()
}
