package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const devMemberCount = 10

// devCluster is the directory and the ports of a `quorlog dev`.
type devCluster struct {
	t         *testing.T
	directory string
	basePort  int
}

func newDevCluster(t *testing.T) devCluster {
	return devCluster{t, createClusterDirectory(t), reserveBasePort(t, devMemberCount)}
}

func (d devCluster) startDev(environment ...string) *testProcess {
	return startProcess(d.t, []string{"quorlog", "dev", "--data-dir", d.directory, "--base-port", strconv.Itoa(d.basePort)}, environment...)
}

func (d devCluster) getManifestPath() string { return filepath.Join(d.directory, "cluster.json") }

func (d devCluster) startReadyDev(environment ...string) (*testProcess, localcluster.Members) {
	d.t.Helper()
	dev := d.startDev(environment...)
	dev.waitForOutput("Press Ctrl-C")
	manifest, err := localcluster.ReadManifest(d.getManifestPath())
	requireNoError(d.t, err)
	return dev, manifest.Members
}

// checkExited accepts zombies, because the init process of a container may not reap orphans.
func checkExited(members ...localcluster.Member) error {
	for _, member := range members {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", member.PID))
		isZombie := bytes.Contains(status, []byte("State:\tZ")) && bytes.Contains(status, []byte("Threads:\t1\n"))
		if err == nil && !isZombie {
			return fmt.Errorf("%s is still running", member.Name)
		}
	}
	return nil
}

func TestDevDescribesItsMembersAndReopensItsData(t *testing.T) {
	t.Parallel()
	cluster := newDevCluster(t)
	dev, members := cluster.startReadyDev()
	checkManifestFields(t, cluster.getManifestPath())
	requireStatusCode(t, postEvent(t, members[9], "kept"), http.StatusCreated)
	dev.sendSignal(syscall.SIGINT)
	dev.waitForExit(0, "")
	requireNoError(t, checkExited(members...))

	cluster.startDev("QUORLOG_VOTERS=3").waitForExit(1, "pass --voters 5")

	dev, members = cluster.startReadyDev()
	requireStatusCode(t, postEvent(t, members[9], "kept"), http.StatusOK)
	requireLogData(t, members[5], "kept")
	dev.sendSignal(syscall.SIGTERM)
	dev.waitForExit(0, "")

	cluster.basePort = reserveBasePort(t, devMemberCount)
	_, members = cluster.startReadyDev("QUORLOG_GATEWAYS=1")
	requireLogData(t, members[6], "kept")
}

func checkManifestFields(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	var manifest map[string][]map[string]any
	requireNoError(t, json.Unmarshal(content, &manifest))
	if len(manifest["members"]) != devMemberCount {
		t.Fatalf("cluster.json has %d members, expected %d", len(manifest["members"]), devMemberCount)
	}
	directory := regexp.QuoteMeta(filepath.Dir(path))
	for _, member := range manifest["members"] {
		for field, pattern := range map[string]string{
			"name": `^\w+-\d+$`, "role": `^(voter|follower|gateway)$`, "pid": `^[1-9]`,
			"address": `^127\.0\.0\.1:\d+$`, "http_url": `^http://127\.0\.0\.1:\d+$`,
			"data_dir": "^" + directory + "/.", "runtime_dir": "^" + directory + "/run/.", "command": `^\[/\S+ serve `,
		} {
			if !regexp.MustCompile(pattern).MatchString(fmt.Sprint(member[field])) {
				t.Errorf("%s of %s is %v, expected a match of %s", field, member["name"], member[field], pattern)
			}
		}
	}
}

func TestManifestCommandRestartsAMember(t *testing.T) {
	t.Parallel()
	// QUORLOG_VOTERS also shows that the members do not inherit the variables of dev.
	dev, members := newDevCluster(t).startReadyDev("QUORLOG_VOTERS=1", "QUORLOG_FOLLOWERS=1", "QUORLOG_GATEWAYS=1")
	requireStatusCode(t, postEvent(t, members[2], "kept"), http.StatusCreated)
	for _, member := range members {
		requireNoError(t, syscall.Kill(member.PID, syscall.SIGKILL))
		dev.waitForOutput(member.Name + " exited")
		startProcess(t, member.Command)
		waitUntil(t, func() error {
			_, err := member.FetchStatus(t.Context())
			return err
		})
	}
	dev.sendSignal(syscall.SIGTERM)
	dev.waitForExit(0, "")
	for _, member := range members {
		requireLogData(t, member, "kept")
	}
}

func TestSecondDevFailsWithoutDisturbingTheFirst(t *testing.T) {
	t.Parallel()
	first := newDevCluster(t)
	_, members := first.startReadyDev("QUORLOG_VOTERS=1", "QUORLOG_FOLLOWERS=0", "QUORLOG_GATEWAYS=0")
	first.startDev().waitForExit(1, "already running")
	devCluster{t, t.TempDir(), first.basePort}.startDev().waitForExit(1, "address already in use")

	_, err := localcluster.ReadManifest(first.getManifestPath())
	requireNoError(t, err)
	requireStatusCode(t, postEvent(t, members[0], "undisturbed"), http.StatusCreated)
	if view := waitForValue(t, members[0].FetchMembers); len(view) != 1 {
		t.Errorf("members = %+v, expected only voter-1", view)
	}
}

func TestMembersDoNotOutliveAKilledDev(t *testing.T) {
	t.Parallel()
	cluster := newDevCluster(t)
	dev, members := cluster.startReadyDev("QUORLOG_VOTERS=3")
	requireStatusCode(t, postEvent(t, members[0], "kept"), http.StatusCreated)
	requireNoError(t, syscall.Kill(members[0].PID, syscall.SIGSTOP))
	dev.sendSignal(syscall.SIGKILL)
	dev.waitForExit(-1, "")
	waitUntil(t, func() error { return checkExited(members...) })

	_, members = cluster.startReadyDev("QUORLOG_VOTERS=3")
	requireLogData(t, members[0], "kept")
}

// runShellLines requires that every line succeeds, and that curl gets no HTTP error.
func runShellLines(t *testing.T, lines []string) string {
	t.Helper()
	script := `curl() { command curl --fail-with-body --silent --show-error "$@"; }` + "\n" + strings.Join(lines, "\n")
	shell := startProcess(t, []string{"sh", "-ec", script}, "PATH="+os.Getenv("PATH"))
	shell.waitForExit(0, "")
	return shell.readOutput()
}

func requireAppendAndRead(t *testing.T, output string) {
	t.Helper()
	if !regexp.MustCompile(`(?s)"duplicate": ?false.*"request_id"`).MatchString(output) {
		t.Errorf("expected a receipt and then an event in:\n%s", output)
	}
}

func TestCommandsThatDevPrintsAppendAndRead(t *testing.T) {
	t.Parallel()
	dev, members := newDevCluster(t).startReadyDev()
	requireAppendAndRead(t, runShellLines(t, regexp.MustCompile(`(?m)^  \S.*`).FindAllString(dev.readOutput(), -1)))
	requireLogData(t, members[0], "hello", "hello again")
}

func TestCurlLinesOfTheREADMEAppendAndRead(t *testing.T) {
	t.Parallel()
	readme, err := os.ReadFile("../../../README.md")
	requireNoError(t, err)
	cluster := newDevCluster(t)
	cluster.startReadyDev()
	var lines []string
	for _, line := range regexp.MustCompile(`(?m)^ *curl (.*\\\n)*.*`).FindAllString(string(readme), -1) {
		address := regexp.MustCompile(`(?:127\.0\.0\.1|localhost):(74[01]\d)`).FindStringSubmatch(line)
		if address == nil {
			t.Fatalf("the README line %q does not address the default dev cluster", line)
		}
		port, _ := strconv.Atoi(address[1])
		if isEndless := strings.Contains(line, "/v1/tail"); !isEndless {
			lines = append(lines, strings.ReplaceAll(line, address[0], fmt.Sprintf("127.0.0.1:%d", cluster.basePort+port-localcluster.DefaultBasePort)))
		}
	}
	requireAppendAndRead(t, runShellLines(t, lines))
}
