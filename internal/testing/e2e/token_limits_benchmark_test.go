package e2e

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// BenchmarkFindRequest compares lookups through a gateway with and without a limit on topics.
func BenchmarkFindRequest(b *testing.B) {
	cluster := startPlannedCluster(b, planCluster(b, localcluster.Config{VoterCount: 5, FollowerCount: 1, GatewayCount: 1, IsSecure: true}))
	for _, limit := range []string{"", "--topics=scans"} {
		connected := cluster.connectWithToken("gateway-1", cluster.issueToken("create --name depot --scope append "+limit))
		for _, eventCount := range []int{1, 10_000} {
			events := make([]client.Event, eventCount)
			for index := range events {
				events[index] = client.Event{Topic: "scans", Data: make([]byte, 400)}
				rand.Read(events[index].Data)
			}
			_, err := connected.Append(b.Context(), fmt.Sprint(limit, eventCount), events...)
			requireNoError(b, err)
			b.Run(fmt.Sprintf("limited=%t/events=%d", limit != "", eventCount), func(b *testing.B) {
				for b.Loop() {
					_, err := connected.FindRequest(b.Context(), fmt.Sprint(limit, eventCount))
					requireNoError(b, err)
				}
			})
		}
	}
}
