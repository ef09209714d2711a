package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

func TestLeaderThatKeepsPausingTransfersAndIsNamed(t *testing.T) {
	const pauseDuration, runDuration = 700 * time.Millisecond, 300 * time.Millisecond
	cluster := startCluster(t)
	gateway := cluster.GetMember("gateway-1")
	inspector := connectToMember(t, gateway)
	var evidence service.SlowVoter
	waitUntil(t, func() error {
		leader, _ := cluster.findLeader()
		requireNoError(t, cluster.Pause(leader))
		time.Sleep(pauseDuration)
		requireNoError(t, cluster.Resume(leader))
		time.Sleep(runDuration)
		report, err := inspector.ListElections(t.Context(), "")
		for _, episode := range report.Elections {
			if first := episode.Events[0]; episode.Outcome == service.OutcomeTransferred && first.SlowLeader != nil {
				evidence = *first.SlowLeader
				return nil
			}
		}
		return fmt.Errorf("no transfer of a slow leader is in %+v, with error %w", report, err)
	})

	waitForBody(t, cluster.GetMember(evidence.Alternative).HTTPURL+"/metrics",
		fmt.Sprintf(`quorlog_slow_voter{cause="pauses",voter=%q} 1`, evidence.Name), "\nquorlog_transfer_hold_down_seconds 2")
	waitForBody(t, gateway.HTTPURL+"/v1/members", `"cause":"slow"`, "repeated pauses of at least")
}
