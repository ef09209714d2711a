package sim

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

// serveLocalAppend serves a client of the voter's own API. The voter must have an uplink.
func (v *voter) serveLocalAppend(request event.Append, timeout time.Duration, callback outcomeCallback) {
	v.uplink.serveAppend(request, timeout, callback)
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
