package sim

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

const feedInterval = 25 * time.Millisecond

// follower drives the decisions of package feedplan. Its disk is only a cache, so every start
// is that of a wiped follower.
type follower struct {
	*uplink
	view        *feedplan.View
	selector    *feedplan.ParentSelector
	confirmTime clock.Instant
	// shownEndOffset is the highest end offset that any process of this follower has served.
	shownEndOffset event.Offset
}

func newFollower(member *uplink) *follower {
	f := &follower{uplink: member}
	member.boot = f.startFollower
	return f
}

func (f *follower) startFollower() {
	f.startUplink()
	f.startGossip(service.RoleFollower, func(service.Member) {})
	f.view, f.selector = feedplan.NewView(event.LogPosition{}, f.cluster.tailBytes), feedplan.NewParentSelector()
	f.scheduleRepeatedly(feedplan.ConfirmInterval, func() {
		f.confirmCommit(func(logPosition event.LogPosition) {
			f.confirmTime = f.getTime()
			f.view.RecordConfirmedLogPosition(f.confirmTime, logPosition)
		})
	})
	f.scheduleRepeatedly(feedInterval, f.pollParents)
}

func (f *follower) pollParents() {
	c := f.cluster
	topology := feedplan.Topology{Name: f.name, Role: service.RoleFollower, Leader: f.forwarder.GetLeadership().Leader}
	for _, source := range c.voters {
		topology.Voters = append(topology.Voters, service.Endpoint{Name: source.name})
	}
	topology.IsLinkCongested = f.forwarder.GetLeadership().IsLinkCongested
	topology.Followers = f.gossip.ListEndpoints(service.RoleFollower)
	progress := feedplan.Progress{LogPositionIndex: f.view.LogPosition().Index, CommitIndex: f.view.GetConfirmedLogPosition().Index, ConfirmTime: f.confirmTime}
	selection := f.selector.SelectSubscriptions(f.getTime(), topology, progress)
	for i, subscription := range append(selection.Watches, selection.Parent, selection.Candidate) {
		isWatch := i < len(selection.Watches)
		for _, source := range c.voters {
			f.pollSource(subscription, isWatch, source.host, &source.view)
		}
		for _, source := range c.followers {
			f.pollSource(subscription, isWatch, source.host, &source.view)
		}
	}
}

func (f *follower) pollSource(subscription feedplan.Subscription, isWatch bool, source *host, view **feedplan.View) {
	if subscription.ID == 0 || subscription.Source.Name != source.name {
		return
	}
	from := f.view.LogPosition().Index + 1
	f.cluster.network.sendRequest(f.host, source, func() (int, func()) {
		batches, sourceLogPosition := (*view).ReadMemory(feedplan.NewQuery(feedplan.AtIndex(from), fetchChunkBytes)), (*view).LogPosition()
		if isWatch {
			batches = nil
		}
		return feedplan.CountBytes(batches), func() {
			f.cluster.checker.requireSuccess(f.view.Append(f.getTime(), batches))
			if !isWatch && batches == nil && sourceLogPosition.Index >= from {
				f.view.SkipToConfirmed(f.getTime())
			}
			f.selector.ObserveFrame(f.getTime(), subscription.ID, sourceLogPosition.Index, f.view.LogPosition().Index, batches != nil)
		}
	})
}

// serveRead calls answer with the log position that the follower shows, unless the read times out.
func (f *follower) serveRead(read feedplan.Read, remainingPollCount int, answer func(event.LogPosition)) {
	switch f.view.DecideRead(read) {
	case feedplan.StepServe, feedplan.StepAnswerEmpty:
		f.cluster.checker.observeServedBatches(f.name, f.view.ReadMemory(feedplan.NewQuery(read.Start, fetchChunkBytes)))
		answer(f.view.LogPosition())
	case feedplan.StepConfirm:
		f.confirmCommit(func(logPosition event.LogPosition) {
			f.view.RecordConfirmedLogPosition(f.getTime(), logPosition)
			read.Confirmed = &logPosition
			f.serveRead(read, remainingPollCount, answer)
		})
	case feedplan.StepAwaitLogPosition, feedplan.StepAwaitEvent:
		if remainingPollCount > 0 {
			f.schedule(feedInterval, func() { f.serveRead(read, remainingPollCount-1, answer) })
		}
	case feedplan.StepFail:
		f.cluster.checker.requireSuccess(f.view.CheckDivergence())
	}
}
