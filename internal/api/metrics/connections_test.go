package metrics

import (
	"math"
	"testing"

	"github.com/quorlog/quorlog/internal/base/budget"
)

func TestConnectionsBeyondTheLimitAreCounted(t *testing.T) {
	registry, descriptors := NewRegistry(), &budget.Budget{Limit: 2, Granularity: 1, EvictionAge: math.MaxInt64}
	registry.RegisterConnectionLimit(descriptors)
	reservations := make([]budget.Reservation, 5)
	for index := range reservations {
		reservations[index] = descriptors.NewReservation(nil)
		reservations[index].Resize(1)
	}
	reservations[0].Release()
	expectMetricLines(t, registry, "quorlog_client_connection_limit 2", "quorlog_client_connections 1", "quorlog_connections_over_limit_total 3")
}
