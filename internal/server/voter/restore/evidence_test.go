package restore

import (
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func findObjectPath(t *testing.T, store objectstore.Store, number int) string {
	paths, err := filepath.Glob(filepath.Join(store.String(), "*", "objects", "*", fmt.Sprintf("%09d-*", number)))
	if len(paths) != 1 {
		t.Fatalf("object %d has the paths %q and the error %v", number, paths, err)
	}
	return paths[0]
}

// partialListingStore has an outage until the first read of missingKey, which fails. Until then its listings lack omittedKey.
type partialListingStore struct {
	objectstore.Store
	missingKey, omittedKey string
	hasMissed              *atomic.Bool
}

func (s partialListingStore) OpenRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if key == s.missingKey && !s.hasMissed.Swap(true) {
		return nil, objectstore.ErrNotFound
	}
	return s.Store.OpenRange(ctx, key, offset, length)
}

func (s partialListingStore) ListKeys(ctx context.Context, directory string, visit func(string)) error {
	return s.Store.ListKeys(ctx, directory, func(key string) {
		if key != s.omittedKey || s.hasMissed.Load() {
			visit(key)
		}
	})
}

func TestListingBeforeAnOutageIsRepeated(t *testing.T) {
	t.Parallel()
	log, store := buildLog(6), newStore(t)
	lastKey := uploadLog(t, store, log, 2).GetLast().GetKey()
	previousKey := path.Join(path.Dir(lastKey), filepath.Base(findObjectPath(t, store, 2)))
	requireFailure(t, Config{Store: partialListingStore{Store: store, missingKey: previousKey, omittedKey: lastKey, hasMissed: new(atomic.Bool)}}, "repeat the command")
}

func TestLostObjectsHideNoIntactOne(t *testing.T) {
	t.Parallel()
	log, store := buildLog(50), newStore(t)
	uploadLog(t, store, log, 1)
	// Only these objects refer to the first four.
	for number := 5; number <= 20; number++ {
		segmenttest.RequireNoError(t, os.Remove(findObjectPath(t, store, number)))
	}
	for _, number := range []int{21, 32} {
		segmenttest.RequireNoError(t, os.Truncate(findObjectPath(t, store, number), 2))
	}
	requireFailure(t, Config{Store: store}, "--end-offset 4")
	requireRestoredLog(t, Config{Store: store, EndOffset: new(event.Offset(4))}, log[:4])
	requireFailure(t, Config{Store: store, SourceDirectories: []string{writeVoter(t, "a", log[:25])}}, "--end-offset 31")
	if result := requireRestoredLog(t, Config{Store: store, SourceDirectories: []string{writeVoter(t, "a", log[:33])}}, log); result.ArchivedEndOffset != 4 {
		t.Errorf("ArchivedEndOffset is %d, expected 4", result.ArchivedEndOffset)
	}
}

func TestIntactBatchesOfADamagedObjectAreUsed(t *testing.T) {
	t.Parallel()
	data := make([]byte, 20<<10)
	for i, random := 0, segmenttest.NewRandom(1); i < len(data); i++ {
		data[i] = byte(random.Uint32())
	}
	log, store := extendLog(nil, 1, 20, 20, string(data)), newStore(t)
	uploadLog(t, store, log, 20)
	damageBatch(t, store.String(), log[5])
	requireFailure(t, Config{Store: store}, "--end-offset 5")
	requireRestoredLog(t, Config{Store: store, SourceDirectories: []string{writeVoter(t, "a", log[:6])}}, log)
}

func TestBatchesAfterADamagedIndexAreUsed(t *testing.T) {
	t.Parallel()
	for number := 1; number <= 3; number++ {
		log, store := buildLog(15), newStore(t)
		uploadLog(t, store, log, 5)
		path := findObjectPath(t, store, number)
		contents := segmenttest.ReadFile(t, vfs.OS, path)
		contents[10]++
		segmenttest.RequireNoError(t, os.WriteFile(path, contents, 0o600))
		if result := requireRestoredLog(t, Config{Store: store}, log); result.ObjectCount != uint64(number-1) {
			t.Errorf("ObjectCount is %d, although object %d is damaged", result.ObjectCount, number)
		}
	}
}

func TestSourceWithoutItsLastSegmentIsAGap(t *testing.T) {
	t.Parallel()
	log := buildLog(40)
	directory := writeVoter(t, "a", log)
	segmenttest.RequireNoError(t, logstate.WriteCheckpoint(vfs.OS, directory, testClusterID, logstate.NewMachine(segmenttest.GetLogPosition(log))))
	paths := segmenttest.ListPaths(t, vfs.OS, filepath.Join(directory, voterstore.LogDirectoryName), ".seg")
	segmenttest.RequireNoError(t, os.Remove(paths[len(paths)-1]))
	requireFailure(t, Config{SourceDirectories: []string{directory}}, "The log continued", directory)
	config := Config{SourceDirectories: []string{directory, writeVoter(t, "b", log)}}
	requireFailure(t, config, "is an incomplete copy", directory, "--end-offset 40")
	config.SourceDirectories = config.SourceDirectories[1:]
	requireRestoredLog(t, config, log)
}

func TestVerifyReportsMissingFilesOfARestoredDirectory(t *testing.T) {
	t.Parallel()
	store := newStore(t)
	uploadLog(t, store, buildLog(10), 5)
	_, directory, err := runRestore(t, Config{Store: store})
	segmenttest.RequireNoError(t, err)
	for expectedCount, name := range []string{"none", logstate.CheckpointFileName, dedup.DirectoryName} {
		segmenttest.RequireNoError(t, os.RemoveAll(filepath.Join(directory, name)))
		if report, err := voterstore.Verify(vfs.OS, directory); err != nil || len(report.Damage) != expectedCount {
			t.Errorf("without %s, Verify returned %+v and %v", name, report, err)
		}
	}
}

func buildTokenWrite(id byte, isRevoked bool) event.StateWrite {
	return buildClaimsWrite(auth.Claims{ID: auth.TokenID{id}, Name: "contractor", Scopes: []auth.Scope{auth.ScopeAdmin}}, isRevoked)
}

func buildClaimsWrite(claims auth.Claims, isRevoked bool) event.StateWrite {
	encoder := wire.Encoder{Buffer: []byte{byte(claims.GetVersion())}}
	encoder.PutBool(isRevoked)
	claims.Encode(&encoder)
	return event.StateWrite{Key: logstate.TokenPrefix + claims.ID.String(), Value: encoder.Buffer}
}

func appendStateWrite(log []event.Batch, write event.StateWrite) []event.Batch {
	logPosition := segmenttest.GetLogPosition(log)
	record := event.ControlRecord{Ticket: event.IdempotencyToken{Nonce: uint64(logPosition.Index), BaseIndex: logPosition.Index}, StateWrite: write}
	return append(log, event.BuildControlBatch(logPosition, 1, logPosition.Index, logPosition.Timestamp, []event.ControlRecord{record}))
}

func TestRevocationsBeyondTheEndAreKept(t *testing.T) {
	t.Parallel()
	// Token 1 stays valid, 2 is revoked beyond the end, 3 is also created there, and the record of 4 is deleted as obsolete.
	log := buildLog(1)
	for _, write := range []event.StateWrite{buildTokenWrite(1, false), buildTokenWrite(2, false), buildTokenWrite(4, true), {Key: buildTokenWrite(4, true).Key}} {
		log = appendStateWrite(log, write)
	}
	shortLog := extendLog(log, 1, 1, 99, "later")
	log = appendStateWrite(appendStateWrite(slices.Clone(shortLog), buildTokenWrite(2, true)), buildTokenWrite(3, true))

	store, checkpointed, machine := newStore(t), writeVoter(t, "a", shortLog), logstate.NewMachine(event.LogPosition{})
	uploadLog(t, store, log, 1)
	segmenttest.RequireNoError(t, os.Remove(findObjectPath(t, store, len(shortLog))))
	for _, batch := range log {
		segmenttest.RequireNoError(t, machine.Apply(batch))
	}
	segmenttest.RequireNoError(t, logstate.WriteCheckpoint(vfs.OS, checkpointed, testClusterID, machine))
	for name, config := range map[string]Config{
		"archive": {Store: store}, "directory": {SourceDirectories: []string{writeVoter(t, "a", log)}}, "checkpoint": {SourceDirectories: []string{checkpointed}},
	} {
		config.EndOffset = new(event.Offset(1))
		_, directory, err := runRestore(t, config)
		segmenttest.RequireNoError(t, err)
		entries := logstate.ListCheckpointEntries(vfs.OS, directory, event.ClusterID{}, logstate.TokenPrefix)
		expected := []event.StateWrite{buildTokenWrite(1, false), buildTokenWrite(2, true), buildTokenWrite(3, true)}
		if !slices.EqualFunc(entries, expected, func(entry service.StateEntry, write event.StateWrite) bool {
			return slices.Equal(entry.Value, write.Value)
		}) {
			t.Errorf("%s: the tokens are %v, expected %v", name, entries, expected)
		}
	}
}

func TestDirectoryOfAnAncestorFillsAGap(t *testing.T) {
	t.Parallel()
	log, store := buildLog(10), newStore(t)
	extended, successorID := extendLog(log, 2, 5, 99, "successor"), deriveSuccessorID(2, testClusterID, log)
	uploadCluster(t, store, successorID, "x", uploadLog(t, store, log, 2), extended[len(log):])
	segmenttest.RequireNoError(t, os.Remove(findObjectPath(t, store, 2)))
	forked := extendLog(log[:3], 3, 7, 99, "fork")
	requireFailure(t, Config{Store: store, ClusterID: successorID, SourceDirectories: []string{writeVoter(t, "a", forked)}}, "--end-offset 2")
	requireRestoredLog(t, Config{Store: store, ClusterID: successorID, SourceDirectories: []string{writeVoter(t, "a", extendLog(log, 3, 9, 99, "later"))}}, extended)
}

func TestDirectoriesOfTwoAncestorsShareAGap(t *testing.T) {
	t.Parallel()
	log, store := buildLog(20), newStore(t)
	parentID := deriveSuccessorID(2, testClusterID, log[:14])
	extended, successorID := extendLog(log, 2, 5, 99, "successor"), deriveSuccessorID(3, parentID, log)
	uploadCluster(t, store, successorID, "x", uploadLog(t, store, log, 20), extended[len(log):])
	segmenttest.RequireNoError(t, os.Remove(findObjectPath(t, store, 1)))
	// The first cluster continued with other events after batch 14, and its successor's directory lacks the start of the log.
	first, parent := writeVoter(t, "a", extendLog(log[:14], 1, 9, 99, "later")), writeVoterInState(t, "a", log, raft.HardState{ClusterID: parentID, Term: 1})
	removeFirstSegments(t, parent, 1)
	for _, directories := range [][]string{{first}, {parent}, {writeVoter(t, "a", extendLog(log[:2], 1, 20, 99, "fork")), parent}} {
		requireFailure(t, Config{Store: store, ClusterID: successorID, SourceDirectories: directories}, "--end-offset 0")
	}
	for _, directories := range [][]string{{first, parent}, {parent, first}} {
		requireRestoredLog(t, Config{Store: store, ClusterID: successorID, SourceDirectories: directories}, extended)
	}
}

// outageStore returns objectstore.ErrNotFound for key until endTime, which its first read sets.
type outageStore struct {
	objectstore.Store
	key        string
	getEndTime func() time.Time
}

func (s outageStore) OpenRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if key == s.key && time.Now().Before(s.getEndTime()) {
		return nil, objectstore.ErrNotFound
	}
	return s.Store.OpenRange(ctx, key, offset, length)
}

func TestListedObjectThatIsBrieflyMissingIsNoGap(t *testing.T) {
	t.Parallel()
	log, store := buildLog(6), newStore(t)
	catalog := uploadLog(t, store, log, 2)
	getEndTime := sync.OnceValue(func() time.Time { return time.Now().Add(1500 * time.Millisecond) })
	requireRestoredLog(t, Config{Store: outageStore{Store: store, key: catalog.GetLast().GetKey(), getEndTime: getEndTime}}, log)
}

func TestLostObjectsHideNoObjectOfAnAncestor(t *testing.T) {
	t.Parallel()
	log, store := buildLog(50), newStore(t)
	catalog, successorID := uploadLog(t, store, log[:10], 1), deriveSuccessorID(2, testClusterID, log[:10])
	var lostKeys []string
	for i := 10; i < len(log); i++ {
		if catalog = uploadCluster(t, store, successorID, "x", catalog, log[i:i+1]); i >= 15 && i < 32 {
			lostKeys = append(lostKeys, catalog.GetLast().GetKey())
		}
	}
	for _, key := range lostKeys {
		segmenttest.RequireNoError(t, os.Remove(filepath.Join(store.String(), key)))
	}
	requireFailure(t, Config{Store: store, ClusterID: successorID}, "--end-offset 15")
}
