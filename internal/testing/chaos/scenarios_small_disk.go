package chaos

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/server/member"
)

const (
	// smallDiskIDCount request IDs make an index of 410 MB, so a second one does not fit smallDiskFreeBytes.
	smallDiskIDCount     = 20_000_000
	smallDiskFreeBytes   = voterstore.DefaultReservedBytes + 96<<20
	smallDiskWindowBytes = 32 << 20
	// sourceFreeBytes is less than the log grows during a stalled copy.
	sourceFreeBytes = 1200 << 20
	// bulkBytesPerSecond is about half of the log's growth at peak load.
	bulkBytesPerSecond = 12 << 20
)

var (
	isCopying = statusCondition{"copying", func(s service.Status) bool { return s.CatchUp != nil && s.CatchUp.CopiedBytes > 0 }}
	// isHealthy excludes a full disk, with which a voter commits in memory only.
	isHealthy = statusCondition{"ready without a warning", func(s service.Status) bool { return isRecovered.isMet(s) && len(s.Warnings) == 0 }}

	expectUpload  = expectLeadersEnd("with the log archived", func(s service.Status) event.Offset { return s.Archive.EndOffset }, selectLeader)
	expectCatchUp = expectLeadersEnd("caught up", func(s service.Status) event.Offset { return s.EndOffset }, selectVoters("BC"))

	// isolateBeyondCaches makes B miss more than a member's tail (64 MiB), a follower's cache (32 MiB) and
	// the leader's send window (16 MiB) hold together. B would otherwise need no checkpoint in some runs.
	isolateBeyondCaches = composeSteps(injectFault(isolate, selectVoters("B")), appendFiller(112<<20))
	// killDuringCopy ends the isolation of B. An outage of the archive keeps B from replaying its gap, whatever that is estimated at.
	killDuringCopy = composeSteps(
		injectFault(unmountArchive, selectNames(clientsName)), healFault(isolate),
		interruptCopy(selectVoters("B"), injectFault(kill, selectVoters("B"))), healFault(unmountArchive),
	)
)

var smallDiskScenarios = []Scenario{
	newSmallDiskScenario("archive-small-disk-lagging",
		"Two voters with space for one index miss more of the log than their disks hold.",
		injectFault(limitFreeSpace(smallDiskFreeBytes), selectVoters("BC")), injectFault(isolate, selectVoters("BC")),
		appendFiller(smallDiskFreeBytes), expectRemoval(selectVoters("ADE")), healNewestFault,
	),
	newSmallDiskScenario("archive-small-disk-briefly-lagging",
		"The same with a gap that is smaller than the index, and that they therefore replay.",
		injectFault(limitFreeSpace(smallDiskFreeBytes), selectVoters("BC")), injectFault(isolate, selectVoters("BC")),
		appendFiller(128<<20), expectRemoval(selectVoters("ADE")), healNewestFault, appendBulkDuring(expectCatchUp), expectNoCheckpoint(selectVoters("BC")),
	),
	newSmallDiskScenario("archive-small-disk-outage",
		"Such a gap must be crossed while the archive is down.",
		injectFault(isolate, selectVoters("BC")), expectRemoval(selectVoters("ADE")),
		injectFault(unmountArchive, selectNames(clientsName)), healMembers(selectVoters("BC")), injectFault(limitFreeSpace(smallDiskFreeBytes), selectVoters("BC")),
		expectCatchUp, healMembers(selectNames(clientsName)),
	),
	newSmallDiskScenario("archive-small-disk-filled",
		"The disks of two voters with space for one index fill during an outage of the archive.",
		injectFault(limitFreeSpace(smallDiskFreeBytes), selectVoters("BC")), injectFault(unmountArchive, selectNames(clientsName)),
		// A voter with a full disk would otherwise learn of the uploads from its backlog in memory.
		appendFiller(int(smallDiskFreeBytes+raft.DefaultLimits.BacklogBytes)), healNewestFault, expectUpload, expectCatchUp, expectNoCheckpoint(selectVoters("BC")),
	),
	newSmallDiskScenario("archive-small-disk-replacement",
		"Two voters with space for one index are replaced. During their copies, the log grows by more than their sources can keep.",
		injectFault(limitFreeSpace(smallDiskFreeBytes), selectVoters("BC")), injectFault(limitFreeSpace(sourceFreeBytes), selectVoters("ADE")),
		injectFor(0, wipeDisk, selectVoters("BC")), expectStatus(isCopying, selectVoters("B")),
		injectFault(stallFsync, selectVoters("BC")), repeatSteps(4, appendFiller(sourceFreeBytes/5), expectUpload), healNewestFault,
	),
	newSmallDiskScenario("archive-small-disk-interrupted",
		"A lagging voter is killed during its copy, and then the source of a replaced voter's copy is.",
		injectFault(limitFreeSpace(smallDiskFreeBytes), selectVoters("BC")), isolateBeyondCaches, expectRemoval(selectVoters("ACDE")),
		killDuringCopy, appendBulkDuring(composeSteps(
			expectCopyAfter(healNewestFault, selectVoters("B")), expectStatus(isRecovered, selectVoters("B")),
			injectFor(0, wipeDisk, selectVoters("C")), interruptCopy(selectVoters("C"), injectFault(kill, selectCopySource(selectVoters("C")))),
			expectStatus(isRecovered, selectVoters("C")), healNewestFault, expectReadyCluster,
		)),
	),
	newSmallDiskScenario("archive-small-disk-gap-closed",
		"A lagging voter is killed during its copy. When it returns, so has a voter whose larger window closes the gap.",
		restartWithFlags(selectVoters("E"), "--local-window", "1GiB"), expectReadyCluster,
		injectFault(limitFreeSpace(smallDiskFreeBytes), selectVoters("B")), isolateBeyondCaches, expectRemoval(selectVoters("ACD")),
		injectFault(kill, selectVoters("E")), killDuringCopy, healMembers(selectVoters("E")), expectStatus(isRecovered, selectVoters("E")),
		appendBulkDuring(expectCopyAfter(healNewestFault, selectVoters("B"))),
	),
}

// newSmallDiskScenario requires that voters B and C recover from faultSteps under a bulk load, and
// then makes every majority depend on them, and each of them the leader.
func newSmallDiskScenario(name, description string, faultSteps ...step) Scenario {
	return Scenario{
		Name: name, Description: description, Targets: []Target{noFailedAppend},
		windowBytes: smallDiskWindowBytes, hasMemoryDisks: true, maxRate: 2000, indexedIDCount: smallDiskIDCount,
		// Larger caches would supply what the voters have removed, and a checkpoint in the archive would shrink the index.
		memberFlags: map[service.Role][]string{service.RoleFollower: {"--cache-size", "32MiB"}, service.RoleVoter: {"--archive-checkpoint-events", "1000000000"}},
		setupSteps:  []step{expectRemoval(allVoters)},
		steps: append(faultSteps,
			appendBulkDuring(composeSteps(expectCatchUp, expectStatus(isHealthy, selectVoters("BC")))),
			injectFault(kill, selectVoters("AD")), expectProgress, repeatForEach(selectVoters("BC"), expectCompleteIndex),
		),
	}
}

func appendFiller(byteCount int) step {
	return func(r *run) error { return r.appendBytes(byteCount) }
}

// expectLeadersEnd waits until getOffset of the voters reaches the end that the leader's log has now.
func expectLeadersEnd(description string, getOffset func(service.Status) event.Offset, voters selector) step {
	return func(r *run) error {
		leader, err := r.cluster.GetMember(selectLeader(r)[0]).FetchStatus(r.ctx)
		if err != nil {
			return err
		}
		return expectStatus(statusCondition{description, func(s service.Status) bool { return getOffset(s) >= leader.EndOffset }}, voters)(r)
	}
}

// appendBulkDuring runs inner while it appends bulkBytesPerSecond.
func appendBulkDuring(inner step) step {
	return func(r *run) error {
		return r.useClient(progressTimeout, func(producer *client.Client) error {
			defer member.StartComponent(func(ctx context.Context) {
				data := make([]byte, client.MaxEventBytes)
				ticker := time.NewTicker(time.Second * client.MaxEventBytes / bulkBytesPerSecond)
				defer ticker.Stop()
				for notify.Wait(ctx, ticker.C) {
					_, _ = rand.Read(data) // It never fails.
					if _, err := producer.Append(ctx, rand.Text(), client.Event{Data: data}); err != nil && ctx.Err() == nil {
						r.abort(err)
					}
				}
			})()
			return inner(r)
		})
	}
}
