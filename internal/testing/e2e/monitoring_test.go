package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"testing"
)

func TestMetricsFollowAppendsAndTheLossOfQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	leader, replicas := cluster.findLeader()
	gateway := cluster.GetMember("gateway-1")
	// The first assignments are commits too.
	cluster.waitForStatus(hasAllAssignments, leader)
	metrics := fetchText(t, cluster.GetMember(leader).HTTPURL+"/metrics")
	earlierCommitCount, err := strconv.Atoi(regexp.MustCompile(`\nquorlog_commit_duration_seconds_count (\d+)`).FindStringSubmatch(metrics)[1])
	requireNoError(t, err)
	requireStatusCode(t, postEvent(t, gateway, "a"), http.StatusCreated)
	requireStatusCode(t, postEvent(t, gateway, "b"), http.StatusCreated)
	requireStatusCode(t, postEvent(t, gateway, "b"), http.StatusOK)
	requireStatusCode(t, sendHTTP(t, http.MethodPost, gateway.HTTPURL+"/v1/events", "b", "other"), http.StatusUnprocessableEntity)

	waitForBody(t, gateway.HTTPURL+"/metrics",
		`quorlog_appends_total{result="stored"} 2`, `quorlog_appends_total{result="duplicate"} 1`, `quorlog_appends_total{result="request_id_conflict"} 1`,
		"quorlog_append_duration_seconds_count 4", "\nquorlog_has_quorum 1", `quorlog_members{role="voter",state="alive"} 5`, "\nquorlog_phi{member=")
	waitForBody(t, cluster.GetMember(leader).HTTPURL+"/metrics",
		"\nquorlog_is_leader 1", "quorlog_end_offset 2", fmt.Sprintf("quorlog_commit_duration_seconds_count %d\n", earlierCommitCount+2),
		"\nquorlog_disk_free_bytes ")

	requireNoError(t, cluster.Kill(replicas[:3]...))
	waitForBody(t, gateway.HTTPURL+"/metrics", "\nquorlog_has_quorum 0", `quorlog_members{role="voter",state="dead"} 3`)
	waitForBody(t, gateway.HTTPURL+"/v1/replicas", fmt.Sprintf(`{"name":%q,"role":"voter","status":null,`, replicas[0]), `"role":"follower","status":{`)
}

func TestMembersServeProfiles(t *testing.T) {
	t.Parallel()
	url := startCluster(t).GetMember("voter-1").HTTPURL
	const gzipMagic = "\x1f\x8b"
	waitForBody(t, url+"/debug/pprof/goroutine?debug=1", "internal/server/voter.")
	waitForBody(t, url+"/debug/pprof/profile?seconds=1", gzipMagic)
}
