package kafkaapi

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestClientThatExpectsAnotherClusterMustRebootstrap(t *testing.T) {
	ownID, config := event.ClusterID{1}, newConfig(servicetest.NewLog())
	config.Backend.HistoryGuard = service.HistoryGuard{GetClusterID: func() event.ClusterID { return ownID }}
	for clusterID, expected := range map[*string]int16{nil: 0, new(ownID.String()): 0, new(event.ClusterID{2}.String()): kerr.RebootstrapRequired.Code} {
		response := dialNewServer(t, config).roundTrip(&kmsg.ApiVersionsRequest{ClusterID: clusterID}).(*kmsg.ApiVersionsResponse)
		if response.ErrorCode != expected {
			t.Errorf("the error code is %d, expected %d", response.ErrorCode, expected)
		}
	}
}
