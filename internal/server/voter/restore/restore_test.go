package restore

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

func TestDirectoriesFillEachOthersGaps(t *testing.T) {
	t.Parallel()
	log := buildLog(40)
	first, second := writeVoter(t, "a", log[:30]), writeVoter(t, "b", log)
	damageBatch(t, first, log[24])
	damageBatch(t, second, log[20])
	removeFirstSegments(t, second, 2)
	requireRestoredLog(t, Config{SourceDirectories: []string{first, second}}, log)
	requireFailure(t, Config{SourceDirectories: []string{second}}, "continued after offset 0")

	requireFailure(t, Config{SourceDirectories: []string{first}}, "continues at offset 25", "--end-offset 24")
	result := requireRestoredLog(t, Config{SourceDirectories: []string{first}, EndOffset: new(event.Offset(24))}, log[:24])
	if expected := []DiscardedBranch{{Source: first, StartOffset: 24, EndOffset: 30}}; !reflect.DeepEqual(result.DiscardedBranches, expected) {
		t.Errorf("DiscardedBranches is %+v, expected %+v", result.DiscardedBranches, expected)
	}
}

func TestDirectoryWithoutStateFilesIsASource(t *testing.T) {
	t.Parallel()
	log := buildLog(10)
	directory := writeVoter(t, "a", log)
	for _, name := range []string{"state-1", "state-2"} {
		segmenttest.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte("damaged"), 0o600))
	}
	if result := requireRestoredLog(t, Config{SourceDirectories: []string{directory}}, log); result.SourceClusterID != testClusterID.String() {
		t.Errorf("SourceClusterID is %s", result.SourceClusterID)
	}
}

func TestLogOfSeveralWritesIsRestoredTwice(t *testing.T) {
	t.Parallel()
	log := extendLog(nil, 1, 20, 20, strings.Repeat("x", 1<<20))
	config := Config{SourceDirectories: []string{writeVoter(t, "a", log)}}
	requireRestoredLog(t, config, log)
	_, restored, err := runRestore(t, config)
	segmenttest.RequireNoError(t, err)
	requireRestoredLog(t, Config{SourceDirectories: []string{restored}}, append(log, buildFirstBatch(segmenttest.GetLogPosition(log), archive.Lineage{ParentID: testClusterID, ForkOffset: 20, Purpose: archive.PurposeRehearsal}, archive.Catalog{})))
}

func TestUnprovenTailIsKeptAndReported(t *testing.T) {
	t.Parallel()
	log := extendLog(nil, 1, 10, 7, "data")
	writeVoters := func(names string, term event.Term) (directories []string) {
		for name := range strings.SplitSeq(names, "") {
			directories = append(directories, writeVoterInState(t, name, log, raft.HardState{ClusterID: testClusterID, Term: term}))
		}
		return directories
	}
	for _, test := range []struct {
		names    string
		term     event.Term
		expected event.Offset
	}{{"ab", 1, 7}, {"aab", 1, 7}, {"abc", 1, 10}, {"abc", 2, 7}, {"abcde", 2, 10}} {
		if result := requireRestoredLog(t, Config{SourceDirectories: writeVoters(test.names, test.term)}, log); result.ProvenEndOffset != test.expected {
			t.Errorf("%+v: ProvenEndOffset is %d", test, result.ProvenEndOffset)
		}
	}
	requireRestoredLog(t, Config{SourceDirectories: writeVoters("a", 1), EndOffset: new(event.Offset(7))}, log[:7])
	requireFailure(t, Config{SourceDirectories: writeVoters("a", 1), EndOffset: new(event.Offset(11))}, "the log ends at offset 10")
}

func TestDirectoryExtendsAndRepairsTheArchive(t *testing.T) {
	t.Parallel()
	log, store := buildLog(40), newStore(t)
	uploadLog(t, store, log[:30], 5)
	directory := writeVoter(t, "a", log)
	removeFirstSegments(t, directory, 2)
	config := Config{Store: store, SourceDirectories: []string{directory}}
	if result := requireRestoredLog(t, config, log); result.ArchivedEndOffset != 30 {
		t.Errorf("ArchivedEndOffset is %d, expected 30", result.ArchivedEndOffset)
	}
	requireRestoredLog(t, Config{Store: store, EndOffset: new(event.Offset(12))}, log[:12])

	// The archive's later objects still fill the directory.
	damageBatch(t, store.String(), log[17])
	damageBatch(t, directory, log[26])
	requireFailure(t, Config{Store: store}, "damaged or missing archive object", "--end-offset 17")
	if result := requireRestoredLog(t, config, log); result.ArchivedEndOffset != 15 {
		t.Errorf("ArchivedEndOffset is %d, expected 15", result.ArchivedEndOffset)
	}
}

func TestDamagedNewestObjectIsNotSkippedSilently(t *testing.T) {
	t.Parallel()
	log, store := buildLog(10), newStore(t)
	key := uploadLog(t, store, log, 5).GetLast().GetKey()
	segmenttest.RequireNoError(t, os.Truncate(filepath.Join(store.String(), key), 10))
	requireFailure(t, Config{Store: store}, key)
	requireRestoredLog(t, Config{Store: store, SourceDirectories: []string{writeVoter(t, "a", log)}}, log)
}

func TestStaleTailLosesAgainstACommittedBranch(t *testing.T) {
	t.Parallel()
	common := buildLog(5)
	stale, current := extendLog(common, 1, 9, 5, "stale"), extendLog(common, 2, 2, 6, "current")
	directories := []string{writeVoter(t, "a", stale), writeVoter(t, "b", current)}
	result := requireRestoredLog(t, Config{SourceDirectories: directories}, current)
	if expected := []DiscardedBranch{{Source: directories[0], StartOffset: 5, EndOffset: 14}}; !reflect.DeepEqual(result.DiscardedBranches, expected) {
		t.Errorf("DiscardedBranches is %+v, expected %+v", result.DiscardedBranches, expected)
	}
	// The stale directory now has no batch at the fork, and rejoins the merge after it.
	damageBatch(t, directories[0], stale[5])
	requireRestoredLog(t, Config{SourceDirectories: directories}, current)
}

func TestForkedDirectoriesNeedAChoice(t *testing.T) {
	t.Parallel()
	common := buildLog(5)
	for name, logs := range map[string][2][]event.Batch{
		"both committed": {extendLog(common, 2, 3, 99, "first"), extendLog(common, 3, 9, 99, "second")},
		"none committed": {extendLog(common, 2, 3, 5, "first"), extendLog(common, 3, 1, 5, "second")},
		"equal terms":    {extendLog(common, 2, 1, 5, "first"), extendLog(common, 2, 9, 99, "second")},
	} {
		t.Run(name, func(t *testing.T) {
			directories := []string{writeVoter(t, "a", logs[0]), writeVoter(t, "b", logs[1])}
			requireFailure(t, Config{SourceDirectories: directories}, "fork at offset 5", "--prefer "+directories[0], "--prefer "+directories[1])
			for i, directory := range directories {
				requireRestoredLog(t, Config{SourceDirectories: directories, Preferred: []string{directory}}, logs[i])
			}
			requireFailure(t, Config{SourceDirectories: directories, Preferred: []string{"other"}}, "neither a --source")
		})
	}
}

func TestForkBeforeTheStartOfADirectoryIsFound(t *testing.T) {
	t.Parallel()
	common, store := buildLog(2), newStore(t)
	archived := extendLog(common, 2, 30, 99, "copy")
	name := uploadLog(t, store, archived, 4).GetHistoryName()
	directory := writeVoter(t, "a", extendLog(common, 2, 40, 99, "original"))
	removeFirstSegments(t, directory, 2)
	config := Config{Store: store, SourceDirectories: []string{directory}}
	requireFailure(t, config, "fork before offset", name)
	config.Preferred = []string{directory}
	requireFailure(t, config, "no copy has the start of that fork")
	config.Preferred = []string{name}
	requireRestoredLog(t, config, archived)
}

func TestArchiveWithTwoHistoriesNeedsAChoice(t *testing.T) {
	t.Parallel()
	common, store := buildLog(6), newStore(t)
	original, copied := extendLog(common, 2, 6, 99, "original"), extendLog(common, 2, 20, 99, "copy")
	originalName := uploadLog(t, store, original, 2).GetHistoryName()
	// Competing uploaders leave objects with other boundaries.
	uploadLog(t, store, original[:11], 5)
	requireRestoredLog(t, Config{Store: store}, original)

	copyName := uploadLog(t, store, copied, 13).GetHistoryName()
	requireFailure(t, Config{Store: store}, "holds 2 histories", "offset 12: --prefer "+originalName, "offset 26: --prefer "+copyName)
	requireRestoredLog(t, Config{Store: store, Preferred: []string{originalName}}, original)
	requireRestoredLog(t, Config{Store: store, Preferred: []string{copyName}}, copied)
}

func TestPreferredDirectoryLeavesTheArchiveInsideAnObject(t *testing.T) {
	t.Parallel()
	common, store := buildLog(6), newStore(t)
	uploadLog(t, store, extendLog(common, 2, 20, 99, "copy"), 4)
	original := extendLog(common, 3, 6, 99, "original")
	config := Config{Store: store, SourceDirectories: []string{writeVoter(t, "a", original)}}
	requireFailure(t, config, "fork at offset 6")
	config.Preferred = config.SourceDirectories
	if result := requireRestoredLog(t, config, original); result.ArchivedEndOffset != 4 {
		t.Errorf("ArchivedEndOffset is %d, expected 4", result.ArchivedEndOffset)
	}
}

func TestDirectoriesOfTwoClustersNeedAChoice(t *testing.T) {
	t.Parallel()
	log, otherID := buildLog(5), event.ClusterID{2}
	directories := []string{writeVoterInState(t, "a", extendLog(nil, 1, 9, 9, "other"), raft.HardState{ClusterID: otherID, Term: 1}), writeVoter(t, "b", log)}
	requireFailure(t, Config{SourceDirectories: directories}, "choose one", otherID.String(), testClusterID.String())
	result := requireRestoredLog(t, Config{SourceDirectories: directories, ClusterID: testClusterID}, log)
	if !reflect.DeepEqual(result.SkippedSources, directories[:1]) {
		t.Errorf("SkippedSources is %q", result.SkippedSources)
	}
}

func TestRestoredDirectoryLeadsToItsSourcesObjects(t *testing.T) {
	t.Parallel()
	log, store := buildLog(10), newStore(t)
	catalog := uploadLog(t, store, log, 5)
	_, restored, err := runRestore(t, Config{Store: store})
	segmenttest.RequireNoError(t, err)
	first := buildFirstBatch(segmenttest.GetLogPosition(log), archive.Lineage{ParentID: testClusterID, ForkOffset: 10, Purpose: archive.PurposeRehearsal}, catalog)
	extended := extendLog([]event.Batch{first}, 2, 3, 99, "new")
	applyWrite(t, restored, "a", extended[1:], raft.HardState{ClusterID: event.ClusterID{2}, Term: 2})
	config := Config{Store: store, SourceDirectories: []string{restored}, ClusterID: event.ClusterID{2}}
	requireFailure(t, config, "has no manifest")
	config.AcceptsLoss = true
	requireRestoredLog(t, config, append(log, extended...))
}

func TestUnusableDirectoriesAreNamed(t *testing.T) {
	t.Parallel()
	requireFailure(t, Config{SourceDirectories: []string{t.TempDir()}}, "holds neither a voter's log")
	requireFailure(t, Config{SourceDirectories: []string{writeVoter(t, "a", nil)}}, "no copy has the start of the log")
	directory := writeVoter(t, "a", buildLog(1))
	_, err := Run(t.Context(), Config{
		SourceDirectories: []string{directory}, DataDirectories: []string{filepath.Join(directory, "restored")}, ClusterID: testClusterID, EndOffset: new(event.Offset(1)),
	})
	if err == nil || !strings.Contains(err.Error(), "never modifies") {
		t.Errorf("a restore into its source returned %v", err)
	}
}
