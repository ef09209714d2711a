// Package gateway runs the role that accepts producers' appends and forwards them to the leader.
// A gateway stores nothing; it serves reads from other members.
package gateway

import (
	"context"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/member"
	"github.com/quorlog/quorlog/internal/transport"
)

// Run serves until ctx ends, and then answers the requests in flight.
func Run(ctx context.Context, config member.Config) error {
	host, err := member.Open(config)
	if err != nil {
		return err
	}
	defer host.Close()
	log := host.NewFeed(nil, event.Tip{})
	defer member.StartComponent(log.Run)()
	return host.Serve(ctx, member.Role{
		Reader: log, GetStatus: host.GetBaseStatus,
		Handlers: transport.Handlers{transport.ChannelRelay: host.Uplink.ServeRelay},
	})
}
