package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

var sortedVoterNames = []string{"voter-1", "voter-2", "voter-3", "voter-4", "voter-5"}

// PrebuiltLog is a committed log with its request ID index. It is built on first use, and runs
// share its files through hard links.
type PrebuiltLog struct {
	// MinBytes is the size of the batches to build.
	MinBytes int64

	directory   string
	isBuilt     bool
	state       raft.HardState
	logPosition event.LogPosition
	// lastBatch follows previousLogPosition. It gives the replicated state the feature level that topics need.
	lastBatch           event.Batch
	previousLogPosition event.LogPosition
	// eventBytes counts the encoded events, without request IDs and batch headers.
	eventBytes, batchBytes int64
}

// Remove deletes the files.
func (l *PrebuiltLog) Remove() error { return os.RemoveAll(l.directory) }

func (l *PrebuiltLog) getDataDirectory() string { return filepath.Join(l.directory, "data") }

func (l *PrebuiltLog) buildOnce(ctx context.Context, config Config) (err error) {
	if l.isBuilt {
		return nil
	}
	if l.directory != "" {
		return errors.New("the prebuilt log could not be built in an earlier run")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.NumCPU()))
	defer debug.FreeOSMemory()
	fmt.Fprintf(config.Log, "building a log of %d MB\n", l.MinBytes/megabyte)
	if l.directory, err = os.MkdirTemp(config.DataParent, "quorlog-chaos-history-"); err != nil {
		return err
	}
	l.state = raft.HardState{ClusterID: event.NewClusterID(uuid.New(), event.LogPosition{}), IsEstablished: true, Term: 1}
	group, ctx := errgroup.WithContext(ctx)
	unwritten, unindexed := make(chan []event.Batch, 4), make(chan []event.Batch, 64)
	group.Go(func() error {
		defer close(unwritten)
		defer close(unindexed)
		return l.generateBatches(ctx, config.Payload, unwritten, unindexed)
	})
	group.Go(func() error { return l.writeBatches(unwritten) })
	group.Go(func() error { return l.indexBatches(unindexed) })
	err = group.Wait()
	l.isBuilt = err == nil
	return err
}

func (l *PrebuiltLog) generateBatches(ctx context.Context, payload loadgen.Payload, outputs ...chan<- []event.Batch) error {
	source, err := loadgen.NewAppendSource(payload)
	if err != nil {
		return err
	}
	for l.batchBytes < l.MinBytes {
		batches := l.generateWrite(source)
		for _, output := range outputs {
			select {
			case output <- batches:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

// generateWrite compresses the batches of one write in parallel, and chains those within MinBytes.
func (l *PrebuiltLog) generateWrite(source *loadgen.AppendSource) (batches []event.Batch) {
	// A batch holds about a millisecond of peak load.
	const appendsPerBatch, batchesPerWrite = 64, 2048
	var encoded [batchesPerWrite]event.DetachedBatch
	var eventBytes [batchesPerWrite]int64
	var takenCount atomic.Uint64
	var encoders sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		encoders.Go(func() {
			draft := event.UnencodedBatch{Term: l.state.Term, FeatureLevel: wire.MaxFeatureLevel, Timestamp: event.Timestamp(time.Now().UnixNano()), Appends: make([]event.Append, appendsPerBatch)}
			for i := takenCount.Add(1) - 1; i < batchesPerWrite; i = takenCount.Add(1) - 1 {
				source.FillAppends(draft.Appends)
				for j := range draft.Appends {
					eventBytes[i] += int64(len(draft.Appends[j].Payload))
				}
				draft.CommitIndex = l.logPosition.Index + event.Index(i)
				encoded[i] = draft.Encode(event.CodecZstd)
			}
		})
	}
	encoders.Wait()
	for i := 0; i < batchesPerWrite && l.batchBytes < l.MinBytes; i++ {
		batches, l.eventBytes = append(batches, l.chainBatch(encoded[i])), l.eventBytes+eventBytes[i]
	}
	return batches
}

func (l *PrebuiltLog) chainBatch(detached event.DetachedBatch) event.Batch {
	l.lastBatch = detached.AttachTo(l.logPosition)
	l.previousLogPosition, l.logPosition, l.batchBytes = l.logPosition, l.lastBatch.LogPosition(), l.batchBytes+int64(len(l.lastBatch))
	return l.lastBatch
}

func openVoterStore(voter localcluster.Member) (*voterstore.Store, error) {
	bootID, err := voterstore.ReadBootID()
	if err != nil {
		return nil, err
	}
	store, _, err := voterstore.Open(voterstore.Config{
		FS: vfs.OS, RuntimeFS: vfs.OS, DataDirectory: voter.DataDirectory, RuntimeDirectory: voter.RuntimeDirectory,
		BootID: bootID, Name: voter.Name, VoterNames: sortedVoterNames,
	})
	return store, err
}

func (l *PrebuiltLog) writeBatches(input <-chan []event.Batch) error {
	store, err := openVoterStore(localcluster.Member{Name: sortedVoterNames[0], DataDirectory: l.getDataDirectory(), RuntimeDirectory: filepath.Join(l.directory, "run")})
	if err != nil {
		return err
	}
	for batches := range input {
		if err = store.Apply([]raft.DiskWrite{{State: &l.state, Batches: batches}}); err != nil {
			break
		}
	}
	return errors.Join(err, store.Close())
}

func (l *PrebuiltLog) indexBatches(input <-chan []event.Batch) error {
	index, err := dedup.Open(dedup.Config{FS: vfs.OS, Directory: filepath.Join(l.getDataDirectory(), dedup.DirectoryName), Hash: dedup.SipHash})
	if err != nil {
		return err
	}
	defer index.Close()
	finishMaintenance := func() (err error) {
		for backlog := 1; backlog > 0 && err == nil; {
			backlog, err = index.Maintain()
		}
		return err
	}
	var maintenance errgroup.Group
	maintenance.SetLimit(1)
	for batches := range input {
		for _, batch := range batches {
			// Insert fails while the memory tables are full.
			for index.Insert(batch) != nil {
				maintenance.Go(finishMaintenance)
				if err := maintenance.Wait(); err != nil {
					return err
				}
			}
		}
		maintenance.TryGo(finishMaintenance)
	}
	maintenance.Go(finishMaintenance)
	return maintenance.Wait()
}

// installState makes voter a verified member of the log's cluster, with whatever log it holds.
func (l *PrebuiltLog) installState(voter localcluster.Member, voterAddresses []string) error {
	state := l.state
	for id, address := range voterAddresses {
		state.Vector[id] = raft.Incarnation{Number: 1, Nonce: 1, Address: address}
	}
	store, err := openVoterStore(voter)
	if err != nil {
		return err
	}
	return errors.Join(store.Apply([]raft.DiskWrite{{IsVerified: true, State: &state}}), store.Close())
}

// installLog gives the whole log to a voter that has none.
func (l *PrebuiltLog) installLog(voter localcluster.Member, voterAddresses []string) error {
	if err := linkDataDirectory(l.getDataDirectory(), voter.DataDirectory); err != nil {
		return err
	}
	machine := logstate.NewMachine(l.previousLogPosition)
	if err := machine.Apply(l.lastBatch); err != nil {
		return err
	}
	if err := logstate.WriteCheckpoint(vfs.OS, voter.DataDirectory, l.state.ClusterID, machine); err != nil {
		return err
	}
	return l.installState(voter, voterAddresses)
}
