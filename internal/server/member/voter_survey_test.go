package member

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func TestServingMajorityNeedsALeaderAndVerifiedVotersOfItsTerm(t *testing.T) {
	clusterID := event.ClusterID{1}
	for name, modify := range map[string]func(statuses []service.Status){
		"":              func([]service.Status) {},
		"no answer":     func(statuses []service.Status) { statuses[0] = service.Status{} },
		"recovering":    func(statuses []service.Status) { statuses[0].State = service.StateRecovering },
		"other cluster": func(statuses []service.Status) { statuses[0].ClusterID = event.ClusterID{2}.String() },
		"other term":    func(statuses []service.Status) { statuses[0].Term++ },
		"no quorum":     func(statuses []service.Status) { statuses[1].HasQuorum = false },
		"damaged log": func(statuses []service.Status) {
			statuses[2].Warnings = []string{"1 ranges of stored batches are damaged, first 7-7"}
		},
		"stated damage": func(statuses []service.Status) { statuses[2].IsDamaged = true },
		"no leader":     func(statuses []service.Status) { statuses[1].State = service.StateReplica },
	} {
		statuses := make([]service.Status, 5)
		for i, state := range []service.State{service.StateReplica, service.StateLeader, service.StateReplica} {
			statuses[i] = service.Status{State: state, Term: 3, HasQuorum: true, ClusterID: clusterID.String()}
		}
		if modify(statuses); hasServingMajority(statuses, clusterID) != (name == "") {
			t.Errorf("hasServingMajority is wrong with the fault %q", name)
		}
	}
}
