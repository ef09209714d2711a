package sim

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// serveLocalAppend serves a client of the voter's own API. The voter must have an uplink.
func (v *voter) serveLocalAppend(request event.Append, timeout time.Duration, callback outcomeCallback) {
	operation, deadline := forward.Operation{Kind: forward.KindAppend, Append: request}, v.getTime().Add(timeout)
	v.serveRequest(forward.Request{Operation: operation, Timeout: timeout}, func(outcome forward.Outcome) {
		if !node.NeedsUplink(outcome.Err()) {
			callback(outcome)
			return
		}
		v.uplink.applyUplinkInput(func(now clock.Instant) {
			v.uplink.forwarder.SubmitAfterLocalCopy(now, operation, deadline, outcome.Err(), callback)
		})
	})
}

// startUplink is needed only by a voter that has clients of its own.
func (v *voter) startUplink() {
	v.uplink = &uplink{host: v.host}
	v.uplink.startUplink()
}

func (v *voter) announceLeadership() {
	for _, member := range v.cluster.uplinks {
		member.receiveAnnouncement(v)
	}
	for _, peer := range v.cluster.machines {
		if peer.uplink != nil {
			peer.uplink.receiveAnnouncement(v)
		}
	}
}
