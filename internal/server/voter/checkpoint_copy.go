package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// errCheckpointStaged makes Run start the voter again. A checkpoint is installed only while the
// store opens, so a running voter never sees its log, index or state jump.
var errCheckpointStaged = fmt.Errorf("%w to install a checkpoint", service.ErrRestarting)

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

// copyCheckpoints stages a checkpoint whenever a checkpointPlanner asks for one.
func (s *storage) copyCheckpoints(ctx context.Context) error {
	c := s.consensus
	planner := checkpointPlanner{isReplaying: s.store.HasInstalledCheckpoint()}
	// Only copies are timed, so that a pause of this process does not count as a stalled replay.
	var copyDuration time.Duration
	for isRunning := true; isRunning; isRunning = notify.Sleep(ctx, planInterval) {
		sourceName, _ := s.store.DescribeCheckpointCopy()
		needsPlan := func(s *raft.Summary) bool {
			return s.CatchUp != raft.CatchUpNone || sourceName != "" && s.Phase == raft.PhaseVerified
		}
		if summary := c.getSummary(); !needsPlan(&summary) {
			c.tieredLog.isPullSuspended.Store(false)
			c.pipeline.ResumeIndexing()
			c.state.ResumeRuns()
			if summary.Phase == raft.PhaseVerified && summary.Leader != raft.NoVoter {
				planner = checkpointPlanner{}
			}
			if _, err := c.waitUntil(ctx, needsPlan); err != nil {
				break
			}
		}
		state := s.readCatchUpState(ctx)
		isNeeded, sources := planner.planCheckpoint(state, copyDuration+planInterval)
		if c.tieredLog.isPullSuspended.Store(isNeeded && state.hasGap()); !isNeeded {
			_ = s.store.DiscardCheckpointCopy() // The next decision repeats a failed removal.
			c.pipeline.ResumeIndexing()
			c.state.ResumeRuns()
		}
		startTime := time.Now()
		if err := s.trySources(ctx, sources, state.stagedBytes); err != nil {
			return err
		}
		copyDuration = time.Since(startTime)
	}
	return nil
}

func (s *storage) readCatchUpState(ctx context.Context) catchUpState {
	c := s.consensus
	peers, summary := c.listPeerRanges(ctx), c.getSummary()
	sourceName, stagedBytes := s.store.DescribeCheckpointCopy()
	return catchUpState{
		commitIndex: summary.Commit.Index, stagedBytes: stagedBytes, stagedSource: raft.VoterID(c.listAssignments().FindSlot(sourceName)),
		indexBytes: s.store.MeasureIndexBytes(), leader: summary.Leader, peers: peers, hasMajority: len(peers) >= c.voterCount/2,
		hasNoArchive: c.tieredLog.archiver == nil && c.tieredLog.listEntry(archive.StateKey) == nil,
	}
}

// trySources ends after an attempt that changes stagedBytes, whose progress the next source would discard.
// Its only error is vfs.ErrWriteFailed.
func (s *storage) trySources(ctx context.Context, sources []raft.VoterID, stagedBytes int64) error {
	for _, source := range sources {
		err := s.stageCheckpoint(ctx, source)
		if errors.Is(err, vfs.ErrWriteFailed) {
			return err
		}
		if ctx.Err() != nil {
			break
		}
		s.consensus.logger.Warn("cannot copy a checkpoint; retrying", "source", s.consensus.getName(source), "error", err)
		if _, currentBytes := s.store.DescribeCheckpointCopy(); currentBytes != stagedBytes || errors.Is(err, syscall.ENOSPC) {
			break
		}
	}
	return nil
}

// listPeerRanges asks every other voter what it stores, and returns the answers.
func (c *consensus) listPeerRanges(ctx context.Context) []peerRange {
	ctx, cancel := context.WithTimeout(ctx, planInterval)
	defer cancel()
	peers := make([]peerRange, c.voterCount)
	var requests sync.WaitGroup
	for id := range raft.VoterID(c.voterCount) {
		if peers[id].id = raft.NoVoter; id == c.self || c.log.IsForeign(c.getPeerEndpoint(id)) {
			continue
		}
		requests.Go(func() {
			_ = c.useCheckpointConn(ctx, id, func(conn *transport.Conn) error { // A voter that fails is omitted.
				peer, err := requestRange(conn, id, c.getSummary().Commit.EndOffset)
				if err == nil {
					peers[id] = peer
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
	conn, err := c.mesh.host.Dialer.Dial(dialCtx, c.getPeerEndpoint(id).Address, transport.ChannelCheckpoint)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Abort)()
	return use(conn)
}

// stageCheckpoint stops the voter after a successful copy. It returns only then, because the
// suspension of pulls must last while the requests in flight drain.
func (s *storage) stageCheckpoint(ctx context.Context, source raft.VoterID) error {
	c := s.consensus
	defer c.tieredLog.checkpointProgress.Store(nil)
	err := c.useCheckpointConn(ctx, source, func(conn *transport.Conn) error {
		// The connection is open already, so the proof is that of the process that sends the files.
		if err := c.verifyPeer(ctx, source); err != nil {
			return err
		}
		download := checkpointDownload{
			conn: conn, store: s.store, logger: c.logger, source: source, getSummary: c.getSummary,
			progress: &c.tieredLog.checkpointProgress, discardIndex: c.pipeline.DiscardIndex, retainSegments: c.tieredLog.retainSegments,
			makeSpace: func(byteCount int64) error { return s.makeCheckpointSpace(ctx, byteCount) },
		}
		staged, err := download.copyCurrentCheckpoint()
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
