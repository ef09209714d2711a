package uplink

import "testing"

func TestLocalConnectionIsMeteredOnlyWithFewThreads(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startGateway(t.Context())
	leader := cluster.voters["a"]
	waitUntil(t, "the gateway has connected", func() bool { return leader.gatewayConn.Load() != nil })
	for _, hasFewThreads := range []bool{false, true} {
		if isMetered := (&Server{config: ServerConfig{HasFewThreads: hasFewThreads}}).isMetered(leader.gatewayConn.Load()); isMetered != hasFewThreads {
			t.Errorf("with HasFewThreads %t, isMetered is %t for a connection on loopback", hasFewThreads, isMetered)
		}
	}
}
