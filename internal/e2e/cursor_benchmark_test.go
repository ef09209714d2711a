package e2e

import (
	"fmt"
	"sync"
	"testing"
)

// BenchmarkCursorSave has each client save its own cursor through a gateway, in a closed loop.
func BenchmarkCursorSave(b *testing.B) {
	gateway := startCluster(b).GetMember("gateway-1")
	for _, clientCount := range []int{1, 64} {
		b.Run(fmt.Sprint("clients=", clientCount), func(b *testing.B) {
			var group sync.WaitGroup
			for number := range clientCount {
				connected := connectToMember(b, gateway)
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
