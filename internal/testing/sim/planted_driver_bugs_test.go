package sim

// plantedDriverBug is a plantedBug in code that only real processes run.
type plantedDriverBug struct {
	plantedBug
	// testName is the test of package e2e that must report a violation.
	testName string
}

const (
	stalledSyncTest     = "TestAppendIsNeitherAcknowledgedNorVisibleBeforeItsSync"
	overlappingSyncTest = "TestSyncDoesNotCoverAppendsThatArrivedDuringIt"
	failedSyncTest      = "TestFailedSyncStopsTheVoterAndAcknowledgesNothing"
	unconfirmedReadTest = "TestLeaderWithoutAMajorityConfirmsNoRead"
)

var plantedDriverBugs = []plantedDriverBug{
	{plantedBug{"sync-is-reported-before-apply", "server/voter/storage.go",
		"err := s.store.Apply(group)",
		"c.applyInput(func(now clock.Instant) { c.replica.ReportSynced(now, group[len(group)-1].Sequence) }); " +
			"if s.store.Apply(group) == nil { continue }; err := s.store.Apply(group)"}, overlappingSyncTest},
	// The replica panics on the second report of a write, which would end the test without a violation.
	{plantedBug{"sync-is-reported-for-queued-writes", "server/voter/storage.go",
		"c.replica.ReportSynced(now, group[len(group)-1].Sequence)",
		"defer func() { _ = recover() }(); c.replica.ReportSynced(now, group[len(group)-1].Sequence+raft.WriteSequence(len(c.writes)))"}, overlappingSyncTest},
	{plantedBug{"failed-sync-is-reported", "server/voter/storage.go",
		"err := s.store.Apply(group)", "err := s.store.Apply(group); err = nil"}, failedSyncTest},
	{plantedBug{"fdatasync-is-omitted", "storage/vfs/os.go",
		"unix.Fdatasync)", "func(int) error { return nil })"}, stalledSyncTest},
	{plantedBug{"fdatasync-error-is-ignored", "storage/vfs/os.go",
		"unix.Fdatasync)", "func(descriptor int) error { _ = unix.Fdatasync(descriptor); return nil })"}, failedSyncTest},
	// The bug starts after the test's set-up, because a false commit of a control batch can make the leader panic.
	// So can the next batch, which states the false commit. That would end the process before its receipt has left.
	{plantedBug{"proposal-is-acknowledged", "server/voter/consensus.go",
		"if isAccepted = c.replica.Propose(now, batch); isAccepted {",
		"defer func() { _ = recover() }(); if isAccepted = c.replica.Propose(now, batch); isAccepted { " +
			"if batch.LogPosition().EndOffset > 1 { c.pipeline.ApplyControl(node.Control{Kind: node.ControlCommit, LogPosition: batch.LogPosition()}) };"}, stalledSyncTest},
	{plantedBug{"written-batches-are-published", "server/voter/consensus.go",
		"c.writesQueued.Notify()",
		"c.writesQueued.Notify(); for _, write := range effects.Writes { if c.node.Summary.Commit.EndOffset == 1 && len(write.Batches) > 0 { c.log.Publish(write.Batches) } }"}, stalledSyncTest},

	{plantedBug{"read-does-not-wait-for-its-round", "server/voter/node/read.go",
		"if !isLeader {", "if round = 0; !isLeader {"}, unconfirmedReadTest},
	{plantedBug{"deposed-leader-confirms-a-read", "server/voter/node/read.go",
		"if summary.ConfirmedRound < r.round {", "if false {"}, unconfirmedReadTest},
	{plantedBug{"request-lookup-is-not-confirmed", "server/voter/leader_service.go",
		"_, err := l.ConfirmCommit(ctx);", "err := ctx.Err();"}, unconfirmedReadTest},
	{plantedBug{"state-read-is-not-confirmed", "state/logstate/server.go",
		"s.Confirmer.ConfirmCommit(ctx)", "s.Replica.config.Log.LogPosition(), ctx.Err()"}, unconfirmedReadTest},
	{plantedBug{"member-confirms-its-own-logPosition", "read/feed/run.go",
		"l.config.Confirmer.ConfirmCommit(ctx)", "l.LogPosition(), ctx.Err()"}, unconfirmedReadTest},
}
