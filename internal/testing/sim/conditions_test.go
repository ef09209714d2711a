package sim

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// TestSeedsWithConditions runs 1/seedShareDivisor of -seeds.
const seedShareDivisor = 16

func TestSeedsWithConditions(t *testing.T) {
	count := *seedCount / seedShareDivisor
	var storedCount, failedCount atomic.Uint64
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for number := range count {
		workers.Go(func() error {
			seed := firstConditionSeed + *firstSeed + number
			if t.Failed() {
				return nil
			}
			result, err := RunSeed(seed, nil)
			if err != nil {
				t.Errorf("-first-seed %d -seeds 1: %v", seed, err)
			}
			storedCount.Add(uint64(result.StoredConditionCount))
			failedCount.Add(uint64(result.FailedConditionCount))
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
	t.Logf("%d seeds: %d stored versions and cursor moves, %d failed conditions", count, storedCount.Load(), failedCount.Load())
	if !t.Failed() && count >= 20 && (storedCount.Load() < 10*count || failedCount.Load() < 10*count) {
		t.Error("the runs store or refuse too few conditional appends to test anything")
	}
}

func TestDeposedLeaderReportsNoVersionConflict(t *testing.T) {
	runScriptFromEmptyDisks(t, func(s *script) {
		const topic = ledgerPrefix + "0"
		s.hasConditions = true
		s.startAll()
		s.electLeader(s.a)
		s.commitAppend("initial")
		s.sendStateWrite(func(record *event.ControlRecord) outcomeCallback {
			record.Key, record.Value = logstate.TopicPrefix+topic, logstate.EncodeTopic(service.Topic{PartitionCount: 1, IsVersioned: true})
			return func(forward.Outcome) {}
		})
		s.waitUntil("all voters have the topic", func() bool { return s.checker.conditions.versionedTopics[topic] && s.hasConverged() })
		proposeVersion := func(leader *voter, version uint64) {
			request, err := event.NewAppend(fmt.Sprint("version-", version), "", event.Event{Topic: topic, Key: []byte("payment"), Version: version})
			s.checker.requireSuccess(err)
			leader.serveRequest(forward.Request{Operation: forward.Operation{Kind: forward.KindAppend, Append: request}, Timeout: appendTimeout}, s.checker.observeAttempt(request))
		}
		s.partitionVoters(s.a)
		s.electLeader(s.b)
		proposeVersion(s.b, 1)
		s.waitUntil("version 1 commits", func() bool { return s.isCommitted("version-1") })
		s.expectTrue(s.a.isLeading(), "A does not know that it is deposed")
		proposeVersion(s.a, 2)
		s.runFor(appendTimeout)
	})
}

var plantedConditionBugs = []plantedBug{
	{"leader-ignores-uncommitted-versions", "write/condition/rules.go", "max(committed, unapplied.value)", "committed"},
	{"conflict-precedes-the-winners-commit", "write/condition/rules.go", "case committed > expected:", "case version > expected:"},
	{"version-may-be-skipped", "write/condition/rules.go", "case version < expected:", "case false:"},
	{"event-may-omit-its-version", "write/condition/exemption.go", "if view.IsVersioned(topic) {", "if topic == \"?\" {"},
	{"exemption-outlasts-a-new-topic", "write/condition/exemption.go", "exemption == getExemption(c.view)", "exemption != 0"},
	{"topic-is-versioned-from-its-commit", "write/condition/exemption.go", " && c.topicRecordCount == 0", ""},
	{"epoch-starts-at-its-commit", "write/condition/rules.go", "case isUnapplied:", "case isUnapplied && epoch < fence.Epoch:"},
	{"move-ignores-an-uncommitted-move", "write/condition/rules.go", "event.Offset(unapplied.value) != move.From", "false"},
	{"move-ignores-an-uncommitted-save", "write/condition/checker.go", ", logstate.CursorPrefix}", "}"},
	{"new-leader-checks-a-stale-state", "write/condition/checker.go", "view == nil || view.AppliedIndex < c.baseIndex", "view == nil"},
	{"applied-change-hides-a-later-one", "write/condition/checker.go", "c.changes[applied.subject].index == applied.index", "true"},
	{"snapshot-omits-the-versions", "state/logstate/key_versions.go", "m.versions.Encode(encoder)", "new(keyversion.Store).Encode(encoder)"},
	{"key-on-the-disk-counts-as-new", "write/condition/rules.go", "case !isKnown && unapplied.value == 0:", "case !isKnown && false:"},
	{"lookup-outlasts-a-flush", "state/logstate/version_lookup.go", " && lookup.flushCount == store.CountFlushes()", ""},
	{"merge-keeps-the-lowest-version", "state/keyversion/job.go", "cmp.Compare(getKeyVersion(b.record).Version,", "-cmp.Compare(getKeyVersion(b.record).Version,"},
}

func checkPlantedConditionBugs(t *testing.T) {
	requireFailureOfMutant(t, plantedBug{"deposed-leader-reports-a-conflict", "write/sequencer/conditions.go", "conditionError{verdict.Err}", "verdict.Err"},
		"sim", "TestDeposedLeaderReportsNoVersionConflict")
	for _, bug := range plantedConditionBugs {
		runWithMutant(t, bug, "sim", func(t *testing.T, binaryPath string) {
			const count = 400
			output := runMutant(t, binaryPath, "-test.run=^TestSeedsWithConditions$", fmt.Sprint("-seeds=", seedShareDivisor*count))
			if match := failedSeedPattern.FindStringSubmatch(output); match == nil {
				t.Fatalf("none of %d seeds violated a safety check:\n%.2000s", count, output)
			} else {
				t.Logf("seed: %s (%s)", match[1], match[2])
			}
		})
	}
}
