package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

func TestExamples(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if output, err := exec.Command("go", "build", "-o", directory, "../../../examples/...").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	address := startCluster(t).GetMember("gateway-1").Address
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
}
