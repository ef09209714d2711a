package member

import (
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorlog/quorlog/internal/native"
	"github.com/quorlog/quorlog/internal/service"
)

// replicaStatusTimeout keeps a silent member from delaying the dashboard's refresh.
const replicaStatusTimeout = 800 * time.Millisecond

// replicaReporter is the service.ReplicaReporter.
type replicaReporter struct {
	host      *Host
	inspector service.Inspector
	// requests lets concurrent clients share one connection to each replica.
	requests singleflight.Group
}

func (r *replicaReporter) ListReplicas() []service.Replica {
	replicas, _, _ := r.requests.Do("", func() (any, error) { return r.collectReplicas(), nil })
	return replicas.([]service.Replica)
}

func (r *replicaReporter) collectReplicas() []service.Replica {
	voters := r.host.listDialedEndpoints(service.RoleVoter)
	endpoints := slices.Concat(voters, r.host.ListEndpoints(service.RoleFollower))
	replicas := make([]service.Replica, len(endpoints))
	for i, status := range collectDocuments(r.host, endpoints, native.KindStatus, replicaStatusTimeout, r.inspector.GetStatus) {
		replicas[i] = service.Replica{Name: endpoints[i].Name, Role: service.RoleFollower}
		if i < len(voters) {
			replicas[i].Role = service.RoleVoter
		}
		// Another member may have taken the address.
		if status != nil && status.Name == endpoints[i].Name {
			replicas[i].Status = status
		}
	}
	return replicas
}
