package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/chaos/netfault"
)

const (
	megabyte = 1_000_000
	// laggingVoterName is the voter that Scenario.hasLaggingVoter leaves without the prebuilt log.
	laggingVoterName   = "voter-5"
	replayDuration     = 8 * time.Second
	minControlDuration = 8 * time.Second

	figureDiskRate    = "disk_mb_per_second"
	figureLeaderShare = "from_leader_percent"
	// figureSpareShare is the rate at which the backlog shrank, as a share of the rate that the
	// live load leaves of the receiver's link or of the disk, whichever is less.
	figureSpareShare = "spare_rate_used_percent"
)

var noFalseSuspicion = targetExactly(figureFalseSuspicions, 0)

var prebuiltLogScenarios = []Scenario{
	newCatchUpScenario("history-voter-catch-up", "A voter restarts --history-size behind, with each voter's link capped at twice the leader's traffic.", 100),
	newCatchUpScenario("history-slow-source", "As history-voter-catch-up, but one source's link has 45% of the others' rate.", 45),
	{
		Name:           "history-follower-replay",
		Description:    "A reader on every follower replays --history-size from offset 0, for 8 s.",
		Targets:        []Target{noFalseSuspicion, noElection, unchangedP99},
		hasPrebuiltLog: true,
		steps:          []step{compareLatency(1, replayDuration, replayPrebuiltLog), measurePrebuiltLog},
	},
}

func newCatchUpScenario(name, description string, firstSourceRatePercent int) Scenario {
	return Scenario{
		Name:            name,
		Description:     description,
		Targets:         []Target{noFalseSuspicion, noElection, unchangedP99, targetAtMost(figureLeaderShare, 1), targetAtLeast(figureSpareShare, 70)},
		hasPrebuiltLog:  true,
		hasLaggingVoter: true,
		setupSteps:      []step{measureSpareDiskRate, chooseLinkRate, capVoterLinks(firstSourceRatePercent)},
		steps:           []step{shareSegmentsDuring(runCatchUp), measurePrebuiltLog},
	}
}

// measureSpareDiskRate writes and syncs as a voter does, without pacing, beside the live load.
func measureSpareDiskRate(r *run) error {
	file, err := os.CreateTemp(r.directory, "disk-rate")
	if err != nil {
		return err
	}
	defer file.Close()
	block, byteCount, start := bytes.Repeat([]byte{1}, 1<<20), 0, time.Now()
	for ; time.Since(start) < 2*time.Second; byteCount += len(block) {
		_, err := file.Write(block)
		if err = errors.Join(err, file.Sync()); err != nil {
			return err
		}
	}
	r.result.Figures[figureDiskRate] = Figure(float64(byteCount) / time.Since(start).Seconds() / megabyte)
	return nil
}

// chooseLinkRate sets linkBytesPerSecond to twice what the leader sends.
func chooseLinkRate(r *run) error {
	const unlimitedBytesPerSecond = 4_000_000_000
	if err := r.network.SetConditions(netfault.Conditions{Caps: []netfault.Cap{{Address: r.listIPs(firstLeader(r))[0], BytesPerSecond: unlimitedBytesPerSecond}}}); err != nil {
		return err
	}
	start := time.Now()
	if err := sleepFor(2 * time.Second)(r); err != nil {
		return err
	}
	sentBytes, err := r.network.CountSentBytes(0)
	if err != nil {
		return err
	}
	r.linkBytesPerSecond = 2 * float64(sentBytes) / time.Since(start).Seconds()
	r.result.Figures["link_cap_mb_per_second"] = Figure(r.linkBytesPerSecond / megabyte)
	return nil
}

// capVoterLinks caps each voter's link at linkBytesPerSecond, and that of the first voter that does
// not lead at firstSourceRatePercent of it. No other voter feeds more followers than that one.
func capVoterLinks(firstSourceRatePercent int) step {
	return func(r *run) error {
		firstSource := r.listIPs(selectVoters("B")(r))[0]
		return r.injectFault(fault{name: "cap link", keepsMembersAlive: true, getConditions: func(r *run, names []string) (conditions netfault.Conditions) {
			for _, address := range r.listIPs(names) {
				bytesPerSecond := int(r.linkBytesPerSecond)
				if address == firstSource {
					bytesPerSecond = bytesPerSecond * firstSourceRatePercent / 100
				}
				conditions.Caps = append(conditions.Caps, netfault.Cap{Address: address, BytesPerSecond: bytesPerSecond})
			}
			return conditions
		}}, sortedVoterNames)
	}
}

// runCatchUp has a control window of a second for each gigabyte. A copy that takes minutes meets
// rare stalls, which a short window would lack.
func runCatchUp(r *run) error {
	controlDuration := max(minControlDuration, time.Duration(r.config.PrebuiltLog.MinBytes/megabyte)*time.Millisecond)
	return compareLatency(1, controlDuration, composeSteps(startDeferredMembers, measureCatchUp))(r)
}

// measureCatchUp waits until the lagging voter is ready, and adds the figures of its copy.
func measureCatchUp(r *run) error {
	log, start := r.config.PrebuiltLog, time.Now()
	copiedBytes, leaderBytes, err := r.waitForCatchUp()
	if err != nil {
		return err
	}
	seconds := time.Since(start).Seconds()
	liveRate := float64(r.config.Rate) * float64(log.batchBytes) / float64(log.logPosition.EndOffset)
	spareRate := min(r.linkBytesPerSecond, float64(r.result.Figures[figureDiskRate])*megabyte) - liveRate
	copyRate := float64(copiedBytes) / seconds
	figures := r.result.Figures
	figures["catch_up_seconds"] = Figure(seconds)
	figures["copy_mb_per_second"] = Figure(copyRate / megabyte)
	figures[figureLeaderShare] = 100 * Figure(leaderBytes) / Figure(copiedBytes)
	figures[figureSpareShare] = Figure(100 * (copyRate - liveRate) / spareRate)
	return nil
}

// waitForCatchUp adds up the progress that the lagging voter reports. Each of its copies counts from 0.
func (r *run) waitForCatchUp() (copiedBytes, leaderBytes int64, err error) {
	var previous service.CatchUpProgress
	var endOffset event.Offset
	for progressTime := time.Now(); time.Since(progressTime) < progressTimeout; {
		if err := sleepFor(pollInterval)(r); err != nil {
			return 0, 0, err
		}
		status, err := r.cluster.GetMember(laggingVoterName).FetchStatus(r.ctx)
		if err != nil {
			continue
		}
		if current := status.CatchUp; current != nil {
			if current.CopiedBytes < previous.CopiedBytes {
				previous = service.CatchUpProgress{}
			}
			copiedBytes += current.CopiedBytes - previous.CopiedBytes
			leaderBytes += current.BytesFromLeader - previous.BytesFromLeader
			previous = *current
		}
		if status.EndOffset > endOffset {
			endOffset, progressTime = status.EndOffset, time.Now()
		}
		if endOffset > r.config.PrebuiltLog.logPosition.EndOffset && isRecovered.isMet(status) {
			r.logf("saw    %s caught up", laggingVoterName)
			return copiedBytes, leaderBytes, nil
		}
	}
	return 0, 0, fmt.Errorf("%s stayed at offset %d for %v", laggingVoterName, endOffset, progressTimeout)
}

func measurePrebuiltLog(r *run) error {
	diskBytes, err := countAllocatedBytes(r.config.PrebuiltLog.getDataDirectory())
	r.result.Figures["history_event_mb"] = Figure(r.config.PrebuiltLog.eventBytes) / megabyte
	r.result.Figures["history_disk_mb"] = Figure(diskBytes) / megabyte
	return err
}

// replayPrebuiltLog keeps a reader on each follower in the prebuilt log. One that reaches its end starts again.
func replayPrebuiltLog(r *run) error {
	r.logf("replay from offset 0 on every follower")
	// With a deadline, a dial could time out before ctx.Err() reports the end of the replay.
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	defer time.AfterFunc(replayDuration, cancel).Stop()
	replays, ctx := errgroup.WithContext(ctx)
	var totalBytes atomic.Int64
	for _, follower := range r.cluster.ListMembers().FilterByRole(service.RoleFollower) {
		replays.Go(func() error {
			for ctx.Err() == nil {
				byteCount, err := r.load.ReplayPrebuiltLog(ctx, follower.Address)
				if err != nil {
					return fmt.Errorf("replay from %s: %w", follower.Name, err)
				}
				totalBytes.Add(byteCount)
			}
			return nil
		})
	}
	err := replays.Wait()
	r.result.Figures["replay_mb_per_second"] = Figure(float64(totalBytes.Load()) / replayDuration.Seconds() / megabyte)
	return err
}
