package voter

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/raft"
	"github.com/quorlog/quorlog/internal/transport"
	"github.com/quorlog/quorlog/internal/vfs"
)

const holdRenewalInterval = time.Second

// errCheckpointStaged makes Run start the voter again. A checkpoint is installed only while the
// store opens, so a running voter never sees its log, index or state jump.
var errCheckpointStaged = errors.New("a checkpoint is staged")

// waitUntilUnlocked returns false if ctx ends first. A disk that is slower than diskShutdownTimeout
// keeps the stopped voter's lock, and the voter would exit instead of installing its checkpoint.
func waitUntilUnlocked(ctx context.Context, dataDirectory string) bool {
	for isRunning := ctx.Err() == nil; isRunning; isRunning = notify.Sleep(ctx, healthInterval) {
		lock, err := vfs.OS.Lock(dataDirectory)
		if err == nil {
			lock.Close()
		}
		if !errors.Is(err, vfs.ErrLocked) {
			return true // Opening the store reports any other error.
		}
	}
	return false
}

// peerRange is the committed batches on another voter's disk: those after baseIndex, through storedIndex.
type peerRange struct {
	id                     raft.VoterID
	baseIndex, storedIndex event.Index
}

// copyCheckpoints stages a checkpoint if the other voters have removed batches that this one lacks.
func (s *storage) copyCheckpoints(ctx context.Context) error {
	c := s.consensus
	for isRunning := true; isRunning; isRunning = notify.Sleep(ctx, holdRenewalInterval) {
		if _, err := c.waitUntil(ctx, func(s *raft.Summary) bool { return s.CatchUp != raft.CatchUpNone }); err != nil {
			break
		}
		peers := c.renewHolds(ctx)
		sources := selectCheckpointSources(peers, c.getSummary())
		if len(sources) == 0 && len(peers) == len(c.names)-1 {
			_ = s.store.DiscardCheckpointCopy() // The next catch-up repeats a failed removal.
		}
		for _, source := range sources {
			err := s.stageCheckpoint(ctx, source.id)
			if ctx.Err() != nil {
				return nil
			}
			c.logger.Warn("cannot copy a checkpoint; retrying", "source", c.names[source.id], "error", err)
		}
	}
	return nil
}

// selectCheckpointSources returns nothing if the peers' disks together continue this voter's log.
// Its order is stable, so that an interrupted copy resumes at the same source, and the leader is last.
func selectCheckpointSources(peers []peerRange, own raft.Summary) []peerRange {
	if isContinuedByPeers(own.Commit.Index, peers) {
		return nil
	}
	var replicas, leader []peerRange
	for _, peer := range peers {
		switch {
		case !isContinuedByPeers(peer.baseIndex, peers):
			// That peer needs a checkpoint itself. After installing its one, this voter would copy another in full.
		case peer.id == own.Leader:
			leader = append(leader, peer)
		default:
			replicas = append(replicas, peer)
		}
	}
	return append(replicas, leader...)
}

// isContinuedByPeers reports whether the peers' disks together have all batches from index to the highest base.
func isContinuedByPeers(index event.Index, peers []peerRange) bool {
	for _, peer := range slices.SortedFunc(slices.Values(peers), func(a, b peerRange) int { return cmp.Compare(a.baseIndex, b.baseIndex) }) {
		if peer.baseIndex > index {
			return false
		}
		index = max(index, peer.storedIndex)
	}
	return true
}

// renewHolds asks every other voter to keep the batches that this one lacks, and returns the answers.
func (c *consensus) renewHolds(ctx context.Context) []peerRange {
	ctx, cancel := context.WithTimeout(ctx, holdRenewalInterval)
	defer cancel()
	peers := make([]peerRange, len(c.names))
	var requests sync.WaitGroup
	for id := range raft.VoterID(len(c.names)) {
		if peers[id].id = raft.NoVoter; id == c.self {
			continue
		}
		requests.Go(func() {
			_ = c.useCheckpointConn(ctx, id, func(conn *transport.Conn) error { // A voter that fails is omitted.
				baseIndex, storedIndex, err := requestHold(conn, c.getSummary().Commit.Index)
				if err == nil {
					peers[id] = peerRange{id: id, baseIndex: baseIndex, storedIndex: storedIndex}
				}
				return err
			})
		})
	}
	requests.Wait()
	return slices.DeleteFunc(peers, func(peer peerRange) bool { return peer.id == raft.NoVoter })
}

func (c *consensus) useCheckpointConn(ctx context.Context, id raft.VoterID, use func(*transport.Conn) error) error {
	dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := c.links.host.Dialer.Dial(dialCtx, c.links.listAddresses(id)[0], transport.ChannelCheckpoint)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Abort)()
	return use(conn)
}

// stageCheckpoint stops the voter after a successful copy. It returns only then, because the holds
// and the suspension of pulls must last while the requests in flight drain.
func (s *storage) stageCheckpoint(ctx context.Context, source raft.VoterID) error {
	c := s.consensus
	defer c.history.checkpointProgress.Store(nil)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for notify.Sleep(ctx, holdRenewalInterval) {
			c.renewHolds(ctx)
		}
	}()
	err := c.useCheckpointConn(ctx, source, func(conn *transport.Conn) error {
		download := checkpointDownload{conn: conn, store: s.store, logger: c.logger, source: source, getSummary: c.getSummary, progress: &c.history.checkpointProgress}
		staged, err := download.copyCurrentCheckpoint(ctx)
		if err != nil {
			return err
		}
		return staged.Finish()
	})
	if err == nil {
		s.fail(errCheckpointStaged)
		<-ctx.Done()
	}
	return err
}
