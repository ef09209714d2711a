package feedplan

import (
	"math"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	// StallTimeout is the silence of a steady feed after which a backup subscription starts.
	StallTimeout = 12 * time.Millisecond
	// MaxBackupDuration outlasts a TCP retransmission timeout, and the backlog that follows it.
	MaxBackupDuration = 500 * time.Millisecond
	// A feed is steady after steadyFrameCount frames with steadyBytes, and no longer silence than
	// StallTimeout. A quiet log has such silences long before it has that many bytes.
	steadyFrameCount = 16
	steadyBytes      = 512 << 10
	// maxSteadyLagBatches is how far a backup may be ahead of a parent that has recovered.
	maxSteadyLagBatches = 8
	// backupID is no ID of a ParentSelector, which therefore ignores a backup's frames.
	backupID = math.MaxUint64
)

// StallDetector decides whether one subscription is steady. It then needs no backup, and its
// silence would show a stall.
type StallDetector struct {
	lastFrameAt           clock.Instant
	frameCount, byteCount int
}

// ObserveBatches takes the batches of one frame, which arrived when the member had tipIndex.
func (d *StallDetector) ObserveBatches(now clock.Instant, batches []event.Batch, tipIndex event.Index) (isSteady bool) {
	if now.Sub(d.lastFrameAt) > StallTimeout || GetLastTip(batches).Index+maxSteadyLagBatches < tipIndex {
		d.frameCount, d.byteCount = 0, 0
	}
	d.lastFrameAt = now
	d.frameCount, d.byteCount = min(d.frameCount+1, steadyFrameCount), min(d.byteCount+CountBytes(batches), steadyBytes)
	return d.frameCount == steadyFrameCount && d.byteCount == steadyBytes
}

// SelectBackup returns the subscription that runs beside a stalled parent. Only a follower whose
// parent is on another host has one, and never from the leader.
func (t Topology) SelectBackup(parent service.Endpoint) (backup Subscription, exists bool) {
	isLocal := func(follower service.Endpoint) bool {
		return follower.Name == t.Name && follower.GetHost() == parent.GetHost()
	}
	if t.Role != service.RoleFollower || slices.ContainsFunc(t.Followers, isLocal) {
		return Subscription{}, false
	}
	for _, source := range t.RankParents() {
		if source.GetHost() != parent.GetHost() && source.Name != t.Leader {
			return Subscription{ID: backupID, Source: source}, true
		}
	}
	return Subscription{}, false
}
