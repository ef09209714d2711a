package e2e

import (
	"fmt"
	"sync"
	"testing"

	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// BenchmarkCursorSave has each client save its own cursor through a gateway, in a closed loop.
func BenchmarkCursorSave(b *testing.B) {
	for _, isSecure := range []bool{false, true} {
		b.Run(fmt.Sprint("secure=", isSecure), func(b *testing.B) {
			measureCursorSaves(b, startPlannedCluster(b, planCluster(b, localcluster.Config{VoterCount: 5, FollowerCount: 2, GatewayCount: 2, IsSecure: isSecure})))
		})
	}
}

func measureCursorSaves(b *testing.B, cluster testCluster) {
	for _, clientCount := range []int{1, 64} {
		b.Run(fmt.Sprint("clients=", clientCount), func(b *testing.B) {
			var group sync.WaitGroup
			for number := range clientCount {
				connected := cluster.connectWithToken("gateway-1", cluster.GetClientSource().TokenFile)
				group.Go(func() {
					for range b.N {
						if _, err := connected.SaveCursor(b.Context(), fmt.Sprint(number), 0); err != nil {
							b.Error(err)
						}
					}
				})
			}
			group.Wait()
			b.ReportMetric(float64(b.N*clientCount)/b.Elapsed().Seconds(), "saves/s")
		})
	}
}
