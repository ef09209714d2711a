package sim

import (
	"path"
	"strings"
	"testing"
)

// plantedTrimBugs must each fail TestTrimsKeepWhatEveryLiveClusterNeeds.
var plantedTrimBugs = []plantedBug{
	{"trim-passes-a-cursor", "state/logstate/trim.go", "return !IsCursorNamed(passed.Name, record.NamedCursors)", "return IsCursorNamed(passed.Name, record.NamedCursors)"},
	{"late-trim-lowers-the-start", "state/logstate/trim.go", "!isAdvance || ", "!isAdvance && false || "},
	{"deletion-needs-no-grace-period", "archive/trimplan/ledger.go", "l.Pending[0].Age >= input.GracePeriod && ", ""},
	{"deletion-needs-no-checkpoint", "archive/trimplan/ledger.go", " && l.Pending[0].RecordIndex <= input.CheckpointIndex", ""},
	{"clock-jump-counts-as-uptime", "archive/trimplan/ledger.go", "min(max(elapsed, 0), maxTickDuration)", "elapsed"},
	{"retention-has-no-speed-limit", "archive/trimplan/ledger.go", "min(reachable, input", "min(reachable<<8, input"},
	{"retention-needs-no-agreement", "archive/trimplan/ledger.go", "input.AgreedTime == 0 || l.RetentionTime", "l.RetentionTime"},
	{"rehearsal-has-a-retention", "archive/trimplan/ledger.go", " && !i.IsRehearsal", ""},
	{"deletion-ignores-other-clusters", "archive/trimplan/deletion.go", "user.ExpiredIndex < deletion.Limit", "false"},
	{"unknown-parent-is-no-parent", "archive/trimplan/deletion.go", "(!isComplete || ", "(!isComplete && false || "},
	{"deletion-takes-the-boundary-object", "archive/trimplan/deletion.go", "endIndex <= d.Limit", "endIndex <= d.Limit+1"},
}

// plantedReaderBugs must each fail TestTrimsOfLevel5KnowWhatEachReaderLoses.
var plantedReaderBugs = []plantedBug{
	{"cursor-below-the-start-is-passed", "state/logstate/trim_cursors.go", "!isPassed && change.isLossAt", "(isPassed || true) && value.NextOffset >= change.previous && change.isLossAt"},
	{"partition-without-commit-has-no-reader", "state/logstate/trim_cursors.go", "!exists || value.HasNoKafkaOffset", "exists && value.HasNoKafkaOffset"},
}

func checkPlantedTrimBugs(t *testing.T) {
	requireFailure := func(bug plantedBug, packageName, testName string) {
		runWithMutant(t, bug, packageName, func(t *testing.T, binaryPath string) {
			if !strings.Contains(runMutant(t, binaryPath, "-test.run=^"+testName+"$", "-test.failfast"), "--- FAIL: "+testName) {
				t.Fatalf("%s did not fail", testName)
			}
		})
	}
	for _, bug := range plantedTrimBugs {
		requireFailure(bug, "sim", "TestTrimsKeepWhatEveryLiveClusterNeeds")
	}
	for _, bug := range plantedReaderBugs {
		requireFailure(bug, "../state/logstate", "TestTrimsOfLevel5KnowWhatEachReaderLoses")
	}
	lasting := plantedBug{"pass-of-idle-partition-never-ends", "state/logstate/trim_cursors.go", "|| hasPassEnded)", "|| hasPassEnded && false)"}
	requireFailure(lasting, "../state/logstate", "TestPassOfAPartitionWithoutAnOffsetEndsAfterACommit")
	uploading := plantedBug{"upload-does-not-end-a-release", "archive/survey.go", "object.Number > last.Number || object.End.Index > last.End.Index", "false"}
	requireFailure(uploading, "../"+path.Dir(uploading.file), "TestOnlyRetiredClustersKeepNoObjectAlive")
	resumed := plantedBug{"resumed-cluster-is-retired", "archive/survey.go", " && !slices.Contains(manifest.OverriddenSuccessors, path.Base(key))", ""}
	requireFailure(resumed, "../"+path.Dir(resumed.file), "TestOnlyRetiredClustersKeepNoObjectAlive")
}
