package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
)

func TestAppendStoresLinesAsTheyArriveAndResumesAfterASignal(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	tail := cluster.startCommand("tail", "--from", "0")
	interrupted := cluster.startCommand("append", "--request-id", "pipe")
	interrupted.writeInput("first\nsec")
	tail.waitForOutput("first\n")
	interrupted.writeInput("ond\nthi")
	tail.waitForOutput("first\nsecond\n")
	interrupted.sendSignal(syscall.SIGINT)
	interrupted.waitForExit(1, "again with --request-id pipe")

	resumed := cluster.startCommand("append", "--request-id", "pipe")
	resumed.writeInput("first\nsecond\nthird\n")
	resumed.stdin.Close()
	resumed.waitForExit(0, "3 events stored at offsets 0 to 2 (1 new, 2 duplicates)")
	tail.waitForOutput("first\nsecond\nthird\n")
	tail.sendSignal(syscall.SIGINT)
	tail.waitForExit(0, "")
}

func TestAppendReportsAFailureWhileItsPipeIsIdle(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	requireStatusCode(t, postEvent(t, cluster.GetMember("gateway-1"), "used"), 201)
	conflicting := cluster.startCommand("append", "--request-id", "used")
	conflicting.writeInput("other data\n")
	conflicting.waitForExit(1, "request_id_conflict")
}

func TestAppendKeepsLineOrderThroughAFailover(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	lines := make([]string, 30_000)
	for index := range lines {
		lines[index] = fmt.Sprint("line ", index)
	}
	input := strings.Join(lines, "\n") + "\n"
	leader, _ := cluster.findLeader()
	appender := cluster.startCommand("append")
	appender.writeInput(input[:len(input)/2])
	requireNoError(t, cluster.Restart(leader, "gateway-1", "gateway-2"))
	appender.writeInput(input[len(input)/2:])
	appender.stdin.Close()
	appender.waitForExit(0, "30000 events stored at offsets 0 to 29999")

	reader := cluster.startCommand("read")
	reader.waitForExit(0, "")
	if output := reader.readOutput(); output != input {
		t.Errorf("read printed %d bytes that differ from the %d bytes of the input", len(output), len(input))
	}
}
