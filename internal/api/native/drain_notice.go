package nativeapi

import "github.com/quorlog/quorlog/internal/net/clientproto"

func (s *Server) sendDrainNotices() {
	for _, current := range s.listConnections() {
		current.sendDrainNotice()
	}
}

// sendDrainNotice follows both the announcement and the client's query, so a client may get the notice twice.
func (c *connection) sendDrainNotice() {
	if drain := c.server.backend.Drain; c.watchesDrain.Load() && drain.IsAnnounced() {
		c.queueReply(&clientproto.Reply{Kind: clientproto.KindDraining, DrainTimeout: drain.Timeout})
		c.conn.Flush()
	}
}
