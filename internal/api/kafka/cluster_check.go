package kafkaapi

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// checkExpectedCluster sends a client back to its bootstrap servers if its ApiVersions names another cluster (KIP-1242).
// The node ID is not compared, because a member answers under several.
func (c *connection) checkExpectedCluster(received *request, response *kmsg.ApiVersionsResponse) {
	body := kmsg.ApiVersionsRequest{Version: received.version}
	if response.ErrorCode != 0 || body.ReadFrom(received.body) != nil || body.ClusterID == nil {
		return
	}
	if *body.ClusterID != c.Backend.HistoryGuard.FindClusterID().String() {
		response.ErrorCode, response.ApiKeys = kerr.RebootstrapRequired.Code, nil
	}
}
