package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/client"
)

func TestExamples(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if output, err := exec.Command("go", "build", "-o", directory, "../../../examples/...").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	cluster := startCluster(t)
	address := cluster.GetMember("gateway-1").Address
	backlog, err := os.ReadFile("../../../examples/depot/backlog.jsonl")
	requireNoError(t, err)
	for _, run := range []struct{ addedScans, summary, charges string }{
		{"", "4 new, 0 already stored", "charge DE-1001 (idempotency key depot-7/scan-3/DE-1001)\n"},
		{`{"id": "5", "parcel": "FR-2002", "status": "delivered"}`, "1 new, 4 already stored", "charge FR-2002 (idempotency key 5/FR-2002)\n"},
	} {
		depot := startProcess(t, []string{filepath.Join(directory, "depot"), "-servers", address})
		depot.writeInput(string(backlog) + run.addedScans)
		depot.stdin.Close()
		depot.waitForExit(0, run.summary)
		billing := startProcess(t, []string{filepath.Join(directory, "billing"), "-servers", address})
		billing.waitForOutput(run.charges)
		billing.sendSignal(syscall.SIGINT)
		if billing.waitForExit(0, ""); billing.readOutput() != run.charges {
			t.Fatalf("billing printed %q, expected %q", billing.readOutput(), run.charges)
		}
	}
	cluster.requireSingleRefunds([]string{filepath.Join(directory, "refund"), "-servers", address})
}

// requireSingleRefunds kills instances of the example while they work, and replaces one that is paused.
func (c testCluster) requireSingleRefunds(command []string) {
	const paymentCount, claimsPerRound, roundCount = 100, 40, 5
	t, connected := c.t, connectToMember(c.t, c.GetMember("gateway-1"))
	c.runCommand("topics", "create", versionedTopic, "--versioned")
	appendEvents := func(requestID string, from, end int, buildEvent func(key []byte) client.Event) {
		var events []client.Event
		for number := from; number < end; number++ {
			events = append(events, buildEvent(fmt.Append(nil, "DE-", number%paymentCount)))
		}
		_, err := connected.Append(newWaitContext(t), requestID, events...)
		requireNoError(t, err)
	}
	appendEvents("payments", 0, paymentCount, func(key []byte) client.Event {
		return client.Event{Topic: versionedTopic, Key: key, Version: 1, Data: []byte("paid")}
	})
	var paused, worker *testProcess
	for round := range roundCount {
		appendEvents(fmt.Sprint("claims-", round), round*claimsPerRound, (round+1)*claimsPerRound, func(key []byte) client.Event {
			if round == roundCount-1 && string(key) == "DE-70" {
				key = nil // It is a repeated claim, so it is rejected with its key too.
			}
			return client.Event{Topic: "claims", Key: key}
		})
		worker = startProcess(t, command)
		worker.waitForOutput("the claim for")
		if round < roundCount-2 {
			worker.sendSignal(syscall.SIGKILL)
		} else if paused == nil {
			paused = worker
			paused.sendSignal(syscall.SIGSTOP)
		}
	}
	paused.sendSignal(syscall.SIGCONT)
	paused.waitForExit(0, "a newer instance has taken over")
	counts, nextOffset := map[string]int{}, client.Offset(0)
	// Each claim takes a commit, so each gets its own timeout.
	for expected := 1; expected <= roundCount*claimsPerRound; expected = counts["accepted"] + counts["rejected"] + 1 {
		waitUntil(t, func() error {
			page, err := connected.Read(t.Context(), client.ReadRequest{From: nextOffset})
			requireNoError(t, err)
			for _, record := range page.Records {
				counts[string(record.Data)]++
			}
			if nextOffset = page.NextOffset; counts["accepted"]+counts["rejected"] < expected {
				return fmt.Errorf("%d claims are decided, and the worker printed:\n%s", expected-1, worker.readOutput())
			}
			return nil
		})
	}
	clear(counts)
	for _, record := range readLog(t, c.GetMember("gateway-1")) {
		counts[string(record.Data)]++
	}
	if counts["refunded"] != paymentCount || counts["accepted"] != paymentCount || counts["rejected"] != roundCount*claimsPerRound-paymentCount {
		t.Fatalf("the log has %d refunds, %d accepted and %d rejected claims for %d payments", counts["refunded"], counts["accepted"], counts["rejected"], paymentCount)
	}
}
