package member

import (
	"cmp"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/singleflight"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// replicaReporter is the service.ReplicaReporter.
type replicaReporter struct {
	host      *Host
	inspector service.Inspector
	// requests lets concurrent clients share one connection to each replica.
	requests singleflight.Group
}

func (r *replicaReporter) ListReplicas() service.ReplicaReport {
	report, _, _ := r.requests.Do("", func() (any, error) { return r.collectReport(), nil })
	return report.(service.ReplicaReport)
}

func (r *replicaReporter) collectReport() service.ReplicaReport {
	var voters, followers, gateways []service.StatusReply
	var group sync.WaitGroup
	group.Go(func() { voters = r.collectStatuses(service.RoleVoter) })
	group.Go(func() { followers = r.collectStatuses(service.RoleFollower) })
	group.Go(func() { gateways = r.collectStatuses(service.RoleGateway) })
	group.Wait()
	return service.ReplicaReport{Replicas: append(voters, followers...), Gateways: gateways}
}

func (r *replicaReporter) collectStatuses(role service.Role) []service.StatusReply {
	endpoints := r.host.listDialedEndpoints(role)
	if role == service.RoleGateway {
		endpoints = sampleGateways(endpoints, r.host.Config.Name)
	}
	getOwnStatus := func() service.Status { return service.GetStatusWithCursors(r.inspector) }
	replies := make([]service.StatusReply, len(endpoints))
	for i, reply := range collectDocuments(r.host, endpoints, clientproto.KindStatus, replicaStatusTimeout, getOwnStatus) {
		replies[i] = service.StatusReply{Name: endpoints[i].Name, Role: role, ResponseMilliseconds: reply.responseTime.Milliseconds()}
		// Another member may have taken the address.
		if reply.document != nil && reply.document.Name == endpoints[i].Name {
			replies[i].Status = reply.document
		}
	}
	return replies
}

// sampleGateways selects ownName, if it is a gateway, and the names with the lowest hashes. The dashboard
// subtracts consecutive statuses, so a change of other gateways must not change the sample.
func sampleGateways(gateways []service.Endpoint, ownName string) []service.Endpoint {
	getRank := func(gateway service.Endpoint) uint64 {
		if gateway.Name == ownName {
			return 0
		}
		return xxh3.HashString(gateway.Name)
	}
	ranked := slices.SortedFunc(slices.Values(gateways), func(a, b service.Endpoint) int { return cmp.Compare(getRank(a), getRank(b)) })
	return ranked[:min(len(ranked), sampledGatewayCount)]
}
