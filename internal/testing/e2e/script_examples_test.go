//go:build integration

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/security/credentials"
)

// exampleRunner starts the Python and Node examples with a token of a secure cluster.
type exampleRunner struct {
	t           testing.TB
	environment []string
}

func (c testCluster) newExampleRunner(memberNames []string, tokenFlags ...string) exampleRunner {
	tokenPath, caPath := filepath.Join(c.t.TempDir(), "token"), c.GetClientSource().CAFile
	c.runCommand(append([]string{"token", "create", "--output", tokenPath}, tokenFlags...)...)
	token, err := credentials.ReadTokenFile(tokenPath)
	requireNoError(c.t, err)
	var urls []string
	for _, name := range memberNames {
		urls = append(urls, c.GetMember(name).HTTPURL)
	}
	return exampleRunner{c.t, []string{
		"PATH=" + os.Getenv("PATH"), "PYTHONDONTWRITEBYTECODE=1",
		"QUORLOG_URLS=" + strings.Join(urls, ","), "QUORLOG_TOKEN=" + token, "SSL_CERT_FILE=" + caPath, "NODE_EXTRA_CA_CERTS=" + caPath,
	}}
}

func (r exampleRunner) startExample(name string, arguments ...string) *testProcess {
	path, err := filepath.Abs(filepath.Join("../../../examples", name))
	requireNoError(r.t, err)
	interpreter := map[string]string{".py": "python3", ".mjs": "node"}[filepath.Ext(name)]
	return startProcess(r.t, append([]string{interpreter, path}, arguments...), r.environment...)
}

func (p *testProcess) killAndWait() {
	_ = p.command.Process.Kill() // An uploader may have finished.
	<-p.exited
}

// runSQL returns the rows of statement.
func runSQL(t *testing.T, databasePath, statement string) []string {
	const script = `import sqlite3, sys
for row in sqlite3.connect(sys.argv[1]).execute(sys.argv[2]): print(*row)`
	process := startProcess(t, []string{"python3", "-c", script, databasePath, statement}, "PATH="+os.Getenv("PATH"))
	process.waitForExit(0, "")
	return strings.Split(strings.TrimSpace(process.readOutput()), "\n")
}

func readDatabaseCharges(t *testing.T, path string) []string {
	return runSQL(t, path, "SELECT event_offset, parcel FROM charges ORDER BY rowid")
}

func readLedgerCharges(t *testing.T, path string) (charges []string) {
	ledger, err := os.ReadFile(path)
	requireNoError(t, err)
	for line := range bytes.Lines(ledger) {
		var entry struct {
			Charges []struct {
				Offset int
				Parcel string
			}
		}
		requireNoError(t, json.Unmarshal(line, &entry))
		for _, charge := range entry.Charges {
			charges = append(charges, fmt.Sprintf("%d %s", charge.Offset, charge.Parcel))
		}
	}
	return charges
}

func TestScriptExamplesChargeOnceThroughKills(t *testing.T) {
	t.Parallel()
	for language, example := range map[string]struct {
		depot, billing string
		readCharges    func(*testing.T, string) []string
	}{
		"python": {"python/depot.py", "python/billing.py", readDatabaseCharges},
		"node":   {"node/depot.mjs", "node/billing.mjs", readLedgerCharges},
	} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			const roundCount, scansPerRound = 6, 2500
			cluster, backlogPath, statePath := startSecureCluster(t), filepath.Join(t.TempDir(), "backlog"), filepath.Join(t.TempDir(), "charges")
			depots := cluster.newExampleRunner([]string{"gateway-1", "gateway-2"}, "--name", "depot-7", "--scope", "append", "--topics", "parcel-scans", "--request-id-prefix", "depot-7/")
			consumers := cluster.newExampleRunner([]string{"follower-1", "gateway-2"}, "--name", "billing", "--scope", "read", "--topics", "parcel-scans")
			leader, _ := cluster.findLeader()
			backlog, expected := []byte("\ufeff"), []string(nil)
			for round := range roundCount {
				for offset := round * scansPerRound; offset < (round+1)*scansPerRound; offset += 2 {
					backlog = fmt.Appendf(backlog, `{"id": "depot-7/%d", "parcel": "Köln-%[1]d", "status": "loaded"}`+"\r\n\r\n"+
						`{"id": "depot-7/%[2]d", "parcel": "Köln-%[1]d", "status": "delivered"}`+"\n", offset, offset+1)
					expected = append(expected, fmt.Sprintf("%d Köln-%d", offset+1, offset))
				}
				requireNoError(t, os.WriteFile(backlogPath, backlog, 0o600))
				processes := []*testProcess{depots.startExample(example.depot, backlogPath), consumers.startExample(example.billing, statePath)}
				if language == "python" {
					processes = append(processes, consumers.startExample(example.billing, statePath))
				}
				waitUntil(t, func() error {
					return checkContains(processes[0].readOutput()+processes[1].readOutput()+processes[len(processes)-1].readOutput(), "charge ")
				})
				if victims := []string{leader, "gateway-1", "follower-1"}; round%2 == 1 {
					requireNoError(t, cluster.Kill(victims[round/2]))
				}
				for _, process := range processes {
					process.killAndWait()
				}
				// A kill rarely interrupts a write, so this imitates one.
				if info, err := os.Stat(statePath); language == "node" && round%2 == 0 {
					requireNoError(t, err)
					requireNoError(t, os.Truncate(statePath, info.Size()-1-int64(round)))
				}
			}
			// The repeated line is one more scan, which no killed consumer can have charged.
			backlog = append(backlog, strings.Repeat(`{"id": "depot-7/last", "parcel": "last", "status": "delivered"}`+"\n", 2)...)
			expected = append(expected, fmt.Sprint(roundCount*scansPerRound, " last"))
			requireNoError(t, os.WriteFile(backlogPath, backlog, 0o600))
			depots.startExample(example.depot, backlogPath).waitForExit(0, "already stored")
			// A kill rarely falls between the two writes of a page, so a trigger ends the process at each.
			if language == "python" {
				for _, write := range []string{"INSERT ON charges", "UPDATE ON position"} {
					runSQL(t, statePath, "CREATE TRIGGER fault BEFORE "+write+" BEGIN SELECT RAISE(ABORT, 'injected fault'); END")
					consumers.startExample(example.billing, statePath).waitForExit(1, "injected fault")
					runSQL(t, statePath, "DROP TRIGGER fault")
				}
			}
			billing := consumers.startExample(example.billing, statePath)
			billing.waitForOutput("charge last")
			billing.killAndWait()
			if actual := example.readCharges(t, statePath); !slices.Equal(actual, expected) {
				t.Fatalf("the %d charges differ from the %d expected ones", len(actual), len(expected))
			}
			requireNoError(t, checkContains(cluster.runCommand("read", "--key", "last", "--encoding", "json"), `"topic":"parcel-scans","writer":"depot-7","data_json":{"id": "depot-7/last"`))

			requireNoError(t, os.WriteFile(backlogPath, []byte(`{"id": "depot-7/0", "parcel": "changed", "status": "loaded"}`), 0o600))
			depots.startExample(example.depot, backlogPath).waitForExit(1, "status 422: scan depot-7/0")
		})
	}
}

func TestErasureExample(t *testing.T) {
	t.Parallel()
	cluster, keyDirectory := startSecureCluster(t), t.TempDir()
	runner := cluster.newExampleRunner([]string{"gateway-1"}, "--name", "customers", "--scope", "append,read")
	for _, step := range []struct {
		arguments      string
		expectedCode   int
		expectedOutput string
	}{
		{"c-1 create", 0, ""},
		{"c-2 create", 0, ""},
		{"c-1 append move-1 Hafenstraße-1", 0, "offset 0"},
		{"c-1 append move-1 Hafenstraße-1", 0, "offset 0"},
		{"c-2 append move-2 Hafenstraße-2", 0, "offset 1"},
		{"c-1 create", 1, "EEXIST"},
		{"c-1 read", 0, "0 address_changed Hafenstraße-1\n"},
		{"c-1 erase", 0, ""},
		{"c-1 read", 0, "0 address_changed (erased)\n"},
		{"c-2 read", 0, "1 address_changed Hafenstraße-2\n"},
		{"c-1 append move-3 Hafenstraße-3", 1, "the customer is erased"},
		{"c-3 erase", 1, "ENOENT"},
	} {
		runner.startExample("node/erasure.mjs", append([]string{keyDirectory}, strings.Fields(step.arguments)...)...).waitForExit(step.expectedCode, step.expectedOutput)
	}
	if log := cluster.runCommand("read", "--encoding", "text"); strings.Count(log, "encrypted_address") != 2 || strings.Contains(log, "Hafen") {
		t.Fatalf("the log is %s, expected two encrypted addresses", log)
	}
	if content, err := os.ReadFile(filepath.Join(keyDirectory, "c-1.key")); string(content) != "erased" {
		t.Fatalf("the key file has %d bytes with error %v, expected only the marker", len(content), err)
	}
}
