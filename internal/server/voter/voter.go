// Package voter runs the voter role: it drives a node.Consensus with sockets, a disk and a clock,
// and connects it to the sequencer, the feed and the member's APIs.
package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/detect/leaderprobe"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/read/keyindex"
	"github.com/quorlog/quorlog/internal/read/readbudget"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/server/voter/electionlog"
	"github.com/quorlog/quorlog/internal/server/voter/sequencing"
	"github.com/quorlog/quorlog/internal/storage/backup"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/write/uplink"
)

// Run serves until ctx ends or the disk fails. A leader transfers leadership before it stops.
func Run(ctx context.Context, config member.Config) error {
	var retained restartState
	config.Retained = &member.RetainedState{}
	for {
		if err := runUntilRestart(ctx, config, &retained); !errors.Is(err, service.ErrRestarting) {
			return err
		}
		if !waitUntilUnlocked(ctx, config.DataDirectory) {
			return nil
		}
	}
}

var errListenChanged = fmt.Errorf("%w at the new IP address of its host name", service.ErrRestarting)

// restartState is what a process keeps when it starts its voter again.
type restartState struct {
	isAttested bool
	// statedPlacement is nil unless the cluster has corrected the slot of an empty directory.
	statedPlacement *slotPlacement
	// fork is the last one that this process has applied, or nil.
	fork *service.Fork
	// hasServed is true once --await-fork has not held this process. An empty voter that joins a fork may restart to install a checkpoint.
	hasServed bool
}

func runUntilRestart(ctx context.Context, config member.Config, retained *restartState) error {
	if err := config.Validate(); err != nil {
		return err
	}
	fork, err := applyStoredFork(config)
	if err != nil {
		return err
	}
	retained.fork = cmp.Or(fork, retained.fork)
	placement, err := findPlacement(config, retained.statedPlacement)
	if err != nil {
		return err
	}
	var c *consensus
	config.Voters = placement.listCurrentVoters(config)
	config.FindVoterProcess = func(name string) (uint64, bool) { return c.mesh.findVoterProcess(name) }
	host, err := member.Open(config)
	if err != nil {
		return err
	}
	defer host.Close()
	directory := &directoryIdentity{}
	store, image, err := openStore(ctx, host, placement, directory)
	if err != nil {
		return err
	}
	// This voter's writes outdate the manifest of a backup or of a restore's output.
	if err := backup.RemoveManifest(config.DataDirectory); err != nil {
		config.Logger.Warn("cannot remove the backup's manifest, so `quorlog verify` will report this directory as damaged", "error", err)
	}
	c = newConsensus(host, placement, directory.id, image, retained.isAttested)
	if c.forker, err = newForker(host.Config, c, image, retained, directory.wasCopied); err == nil {
		err = c.assemble(host, store, image)
	}
	if err != nil {
		return errors.Join(err, store.Close())
	}
	defer c.saveRestartState(retained)

	c.tieredLog.findSuccessors(ctx)
	serving, stopServing := context.WithCancelCause(context.Background())
	defer stopServing(nil)
	c.mesh.restart = stopServing
	go func() {
		if host.WaitForListenChange(serving) {
			stopServing(errListenChanged)
		}
	}()
	defer context.AfterFunc(ctx, func() {
		host.AnnounceStop()
		c.transferBeforeStop(serving)
		if host.WaitUntilDrained(serving); config.DrainTimeout > 0 {
			c.transferBeforeStop(serving) // A successor may have become available.
		}
		c.tieredLog.waitForSuccessor(serving)
		stopServing(nil)
	})()
	storage := &storage{store: store, consensus: c, fail: stopServing}
	host.Metrics.RegisterUsage(func() service.Usage { return c.usage.ReportUsage(clock.Now()) })
	host.Metrics.RegisterBackgroundSpeed(host.Scheduler.GetRelativeSpeed)
	storage.syncDuration = host.Metrics.NewDurationHistogram("quorlog_disk_sync_duration_seconds", "Time that this voter takes to write and sync a group of batches.")
	if c.forker.isHeld {
		return c.forker.serveWhileHeld(serving, &statusReporter{host: host, consensus: c, storage: storage, directory: directory})
	}
	retained.hasServed = true
	defer stopWithin(diskShutdownTimeout, member.StartComponent(storage.run))
	for _, run := range []func(context.Context){
		c.log.Run, c.uplinkServer.Run, c.watcher.Run, c.mesh.run, c.runClock, c.reportPackets, c.reportSlowVoters, c.followLeaderZones, c.exchangeReadings,
		c.runCatchUp, c.features.run, c.creation.logWait, c.followAssignments, c.assigner.run, c.forker.commitLineage,
		c.tieredLog.followTrims, c.tieredLog.maintainLedger,
	} {
		defer member.StartComponent(run)()
	}
	go c.tieredLog.runArchiver(serving, stopServing)
	serveTokens, stopTokenStore := startTokenStore(host, c, image)
	defer stopWithin(diskShutdownTimeout, stopTokenStore)
	reporter := &statusReporter{host: host, consensus: c, storage: storage, directory: directory}
	err = host.Serve(serving, member.Role{
		Appender: host.Uplink,
		Reader:   readbudget.NewPacedReader(c.log, host.Scheduler), GetStatus: reporter.getStatus, Recoverer: reporter, Transferrer: c, ListElectionEvents: c.listElectionEvents,
		KeyIndex: keyindex.NewClient(c.log), AddCursorStatus: reporter.addCursorStatus, ClusterCommander: c.creation, Assigner: c.assigner,
		Trimmer: c.tieredLog,
		Handlers: transport.Handlers{
			transport.ChannelRaft:        c.mesh.serveConn,
			transport.ChannelLeaderProbe: leaderprobe.ServeConn,
			transport.ChannelUplink:      c.uplinkServer.ServeConn,
			transport.ChannelTokens:      serveTokens,
			transport.ChannelFeed:        c.requireFence(c.log.ServeFeed),
			transport.ChannelFetch:       c.requireFence(c.log.ServeFetches),

			transport.ChannelCheckpoint: c.requireFence(c.tieredLog.serveCheckpoints),
			transport.ChannelKeyIndex:   keyindex.NewArchiveServer(c.tieredLog.getKeyIndexArchive()).ServeConn,
		},
	})
	if cause := context.Cause(serving); err == nil && !errors.Is(cause, context.Canceled) {
		return cause
	}
	c.tieredLog.uploadBeforeExit()
	return err
}

// openStore waits for free space if it needs any, as a running voter does.
func openStore(ctx context.Context, host *member.Host, placement slotPlacement, directory *directoryIdentity) (store *voterstore.Store, image raft.DiskImage, err error) {
	config := host.Config
	bootID, err := voterstore.ReadBootID()
	if err != nil {
		return nil, raft.DiskImage{}, err
	}
	storeConfig := voterstore.Config{
		FS: host.NewFileSystem(), RuntimeFS: vfs.OS, DataDirectory: config.DataDirectory, RuntimeDirectory: config.RuntimeDirectory,
		PrepareRuntimeDirectory: config.PrepareRuntimeDirectory, BootID: bootID, Name: placement.initialNames[placement.self], VoterNames: placement.initialNames,
		IdentifyDirectory: func(mustHaveID bool, recordCopy func() error) error {
			return directory.identify(config, mustHaveID, recordCopy)
		},
		SegmentBytes: config.Archive.GetSegmentBytes(), MinReservedBytes: voterstore.DefaultReservedBytes,
		CanRecoverFromPeers: func(clusterID event.ClusterID) bool {
			config.Logger.Warn("the end of the log is unreadable; the voter copies it from the others if a majority of them is serving")
			return host.IsServedByOtherVoters(ctx, clusterID)
		},
	}
	for attempt := 0; ; attempt++ {
		// The index needs no other space to open.
		if err = vfs.OS.MkdirAll(filepath.Join(config.DataDirectory, dedup.DirectoryName)); err == nil {
			store, image, err = voterstore.Open(storeConfig)
		}
		if !errors.Is(err, syscall.ENOSPC) || !notify.Sleep(ctx, fullDiskRetryDelay) {
			return store, image, err
		}
		if attempt == 0 {
			config.Logger.Warn("the disk is full; the voter starts once it has free space", "error", err)
		}
	}
}

func (c *consensus) assemble(host *member.Host, store *voterstore.Store, image raft.DiskImage) (err error) {
	config := host.Config
	if c.creation, err = newCreation(config, c, image); err != nil {
		return err
	}
	if c.tieredLog, err = newTieredLog(host, store, c); err != nil {
		return err
	}
	c.log = host.NewFeed(c.tieredLog, image.Committed)
	c.wallClocks = newWallClocks(c.getName, c.voterCount, c.self, config.ReadWallClock)
	hasFewThreads := budget.GetThreadLimit() < ampleThreadCount
	c.state = c.tieredLog.openState()
	c.pipeline, err = sequencing.New(sequencing.Config{
		MaxPendingBytes: int(config.Memory.PendingBytes), DigestBytes: config.Memory.DigestBytes, HasFewThreads: hasFewThreads,
		FS: host.NewFileSystem(), Scheduler: host.Scheduler, GetFeatureLevel: host.Identity.FeatureLevel,
		IndexDirectory: filepath.Join(config.DataDirectory, dedup.DirectoryName), IndexMemoryBytes: config.Memory.IndexBytes,
		IndexArchive: c.tieredLog.newIndexReader(),
		Log:          c.log, Codec: config.Codec, Propose: c.proposeBatch, SelectTimestamp: c.wallClocks.selectTimestamp, Logger: config.Logger,
		EstimateLatestTime:     c.wallClocks.estimateLatestTime,
		FindPartitionCount:     c.state.FindPartitionCount,
		State:                  c.state,
		FindKafkaSequenceStart: c.findKafkaSequenceStart,
		ConfirmCommit:          leaderService{consensus: c}.ConfirmCommit,
		GetAppendRefusal:       c.tieredLog.checkClientWrite,
	})
	c.tieredLog.openCheckpointer()
	c.features = newFeatureLevel(c, image.Committed.Index)
	c.watcher = leaderprobe.New(leaderprobe.Config{Dialer: host.Dialer, Monitor: c.node.Monitor, ApplyInput: c.applyInput, TickMonitor: c.tickMonitorLocked})
	c.elections = electionlog.NewRecorder(config.Name, c.getEvidenceLocked)
	c.uplinkServer = uplink.NewServer(uplink.ServerConfig{
		Identity: host.Identity, Leader: leaderService{consensus: c}, GetLeadership: c.getLeadership,
		GetLeaderSilence: c.getLeaderSilence, GetZone: host.Membership.GetZone, Client: host.Uplink, Logger: config.Logger,
		HasFewThreads: hasFewThreads, GetIncarnationNonce: func() uint64 { return c.mesh.nonce }, MaxPendingBytes: int(config.Memory.PendingBytes),
	})
	host.Membership.Subscribe(c.observeMember)
	// An inert process must be out of gossip before that starts.
	c.applyInput(func(clock.Instant) { c.mesh.refreshRoutesLocked() })
	return err
}

func stopWithin(timeout time.Duration, stop func()) {
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		stop()
	}()
	select {
	case <-stopped:
	case <-time.After(timeout):
	}
}
