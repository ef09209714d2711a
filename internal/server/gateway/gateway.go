// Package gateway runs the role that accepts producers' appends and forwards them to the leader.
// A gateway stores nothing; it serves reads from other members.
package gateway

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/read/keyindex"
	"github.com/quorlog/quorlog/internal/server/member"
)

// Run serves until ctx ends, then drains, and then answers the requests in flight.
func Run(ctx context.Context, config member.Config) error {
	host, err := member.Open(config)
	if err != nil {
		return err
	}
	defer host.Close()
	log := host.NewFeed(nil, event.LogPosition{})
	defer member.StartComponent(log.Run)()
	host.Metrics.RegisterGateway(host.Uplink.GetHealth)
	serving, stopServing := host.DrainAfter(ctx)
	defer stopServing()
	return host.Serve(serving, member.Role{
		Reader: log, KeyIndex: keyindex.NewClient(log), GetStatus: func() service.Status { return getStatus(host) },
		Handlers: transport.Handlers{transport.ChannelRelay: host.Uplink.ServeRelay},
	})
}

func getStatus(host *member.Host) service.Status {
	status := host.GetBaseStatus()
	if status.IsSuperseded {
		status.IsReady = false
		status.Warnings = append(status.Warnings, "another cluster has superseded this one, so this gateway refuses every append; `quorlog status` names that cluster")
	}
	if evidence := host.Uplink.GetHealth().SlowEvidence; evidence != "" {
		consequence := "it stays ready, because too few other gateways of its zone are in service"
		if canLeaveService(host.Config.Name, host.Config.Zone, host.Membership.ListMembers()) {
			status.IsReady, consequence = false, "it still serves, but is not ready until its network or CPU recovers"
		}
		status.Warnings = append(status.Warnings, service.SlowGatewayWarning+": "+evidence+"; "+consequence+
			"; if it is in another region, give each region's members a --zone")
	}
	return status
}

// canLeaveService reports whether at most half of the gateways in service in zone are slow, including the slow gateway
// called name. The leader's verdict is no proof of that, because it outlasts the drain or the failure of another gateway.
func canLeaveService(name, zone string, members []service.Member) bool {
	slowCount, healthyCount := 1, 0
	for _, other := range members {
		switch {
		case other.Role != service.RoleGateway || other.Name == name || other.Zone != zone || other.State != service.Alive || other.IsDraining():
		case other.IsSlowGateway():
			slowCount++
		default:
			healthyCount++
		}
	}
	return slowCount <= healthyCount
}
