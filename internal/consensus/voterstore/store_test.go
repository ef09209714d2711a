package voterstore

import (
	"errors"
	"io/fs"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const testLogDirectory = "/data/log"

// machine is a voter's host.
type machine struct {
	disk, runtime *vfs.Memory
	bootID        string
	segmentBytes  int64
}

func newMachine() machine {
	return machine{disk: vfs.NewMemory(), runtime: vfs.NewMemory(), bootID: "boot", segmentBytes: 2000}
}

// clone returns the machine as SIGKILL would leave it.
func (m machine) clone() machine {
	m.disk, m.runtime = m.disk.Clone(), m.runtime.Clone()
	return m
}

// cloneAfterPowerLoss keeps the marker file, as a runtime directory on a disk would.
func (m machine) cloneAfterPowerLoss(seed uint64) machine {
	m = m.clone()
	m.disk.Crash(NewRandom(seed))
	m.bootID += "+"
	return m
}

func (m machine) cloneWithDisk(disk *vfs.Memory) machine {
	m.disk = disk
	return m.clone()
}

func (m machine) setFaultHook(hook vfs.FaultHook) {
	m.disk.SetFaultHook(hook)
	m.runtime.SetFaultHook(hook)
}

func (m machine) getConfig() Config {
	return Config{
		FS: m.disk, RuntimeFS: m.runtime, DataDirectory: "/data", RuntimeDirectory: "/run", BootID: m.bootID,
		Name: "b", VoterNames: []string{"b", "c", "a"}, SegmentBytes: m.segmentBytes,
	}
}

func (m machine) openStore(t T, expected raft.Freshness) (*Store, raft.DiskImage) {
	t.Helper()
	store, image, err := Open(m.getConfig())
	if err != nil || image.Freshness != expected {
		t.Fatalf("Open returned freshness %d and error %v, expected freshness %d", image.Freshness, err, expected)
	}
	return store, image
}

func newState(term event.Term) *raft.HardState {
	state := &raft.HardState{ClusterID: event.ClusterID{1}, IsEstablished: true, Term: term, VotedFor: raft.NoVoter}
	state.Vector[1] = raft.Incarnation{Number: 1, Nonce: 7, Address: "127.0.0.1:7400"}
	return state
}

func applyVerified(t T, store *Store, state *raft.HardState, batches []event.Batch) {
	t.Helper()
	RequireNoError(t, store.Apply([]raft.DiskWrite{{IsVerified: true, State: state, Batches: batches}}))
}

// startVoter returns a verified voter in term 3 that has synced each batch separately.
func startVoter(t T, batches []event.Batch) (machine, *Store) {
	t.Helper()
	host := newMachine()
	store, _ := host.openStore(t, raft.FreshnessUnknown)
	applyVerified(t, store, newState(3), nil)
	for i := range batches {
		applyVerified(t, store, nil, batches[i:i+1])
	}
	return host, store
}

func requireErrorText(t T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected it to contain %q", err, expected)
	}
}

func TestRestartOnTheRealFileSystem(t *testing.T) {
	bootID, err := ReadBootID()
	RequireNoError(t, err)
	config := Config{
		FS: vfs.OS, RuntimeFS: vfs.OS, DataDirectory: t.TempDir() + "/new/data", RuntimeDirectory: t.TempDir() + "/run",
		BootID: bootID, Name: "a", VoterNames: []string{"a"}, SegmentBytes: 4096,
	}
	store, _, err := Open(config)
	RequireNoError(t, err)
	batches := ExtendLog(nil, 1, 30, 4)
	applyVerified(t, store, newState(1), batches)
	if _, _, err := Open(config); !errors.Is(err, vfs.ErrLocked) {
		t.Fatalf("a second Open returned %v", err)
	}
	RequireNoError(t, store.Close())
	if err := store.Apply([]raft.DiskWrite{{}}); !errors.Is(err, fs.ErrClosed) {
		t.Fatalf("Apply after Close returned %v", err)
	}
	store, image, err := Open(config)
	RequireNoError(t, err)
	defer store.Close()
	if image.Freshness != raft.FreshnessProven || image.State != *newState(1) || image.Committed != batches[24].LogPosition() || !AreEqual(image.Tail, batches[25:]) {
		t.Fatalf("image is %+v", image)
	}
	RequireStored(t, store.Log(), batches)
}

func TestOpenRejectsWrongConfig(t *testing.T) {
	host, store := startVoter(t, nil)
	RequireNoError(t, store.Close())
	for expected, modify := range map[string]func(*Config){
		`belongs to voter "b", not to "a"`:       func(c *Config) { c.Name = "a" },
		`belongs to the voter set ["a" "b" "c"]`: func(c *Config) { c.VoterNames = []string{"b"} },
		`"z" is not in the voter set`:            func(c *Config) { c.Name = "z" },
		"is inside data directory":               func(c *Config) { c.RuntimeFS, c.RuntimeDirectory = c.FS, "/data/run" },
		"BootID is empty":                        func(c *Config) { c.BootID = "" },
	} {
		config := host.getConfig()
		modify(&config)
		_, _, err := Open(config)
		requireErrorText(t, err, expected)
	}
	host.openStore(t, raft.FreshnessProven)
}

func TestGroupCommitTakesOneSyncAndThenOneMarkerWrite(t *testing.T) {
	batches := ExtendLog(nil, 1, 3, 0)
	host, store := startVoter(t, batches[:1])
	var operations []string
	host.setFaultHook(func(operation vfs.Operation, path string) error {
		operations = append(operations, string(operation)+" "+strings.Split(path, "/")[1])
		return nil
	})
	RequireNoError(t, store.Apply([]raft.DiskWrite{{IsVerified: true, Batches: batches[1:2]}, {IsVerified: true, Batches: batches[2:]}}))
	if actual := strings.Join(operations, ", "); actual != "write data, sync data, write run" {
		t.Fatalf("operations are %s", actual)
	}
}
