package e2e

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func TestCopyOfADevDirectoryRunsApartFromTheOriginal(t *testing.T) {
	t.Parallel()
	original, copied := newDevCluster(t), newDevCluster(t)
	dev, members := original.startReadyDev()
	requireStatusCode(t, postEvent(t, members[9], "shared"), http.StatusCreated)
	dev.sendSignal(syscall.SIGTERM)
	dev.waitForExit(0, "")
	requireNoError(t, os.CopyFS(copied.directory, os.DirFS(original.directory)))

	_, members = original.startReadyDev()
	requireStatusCode(t, postEvent(t, members[9], "original"), http.StatusCreated)
	dev, copiedMembers := copied.startReadyDev()
	requireStatusCode(t, postEvent(t, copiedMembers[9], "copy"), http.StatusCreated)
	requireLogData(t, copiedMembers[5], "shared", "copy")
	if slices.Equal(members[9].Command[len(members[9].Command)-2:], copiedMembers[9].Command[len(members[9].Command)-2:]) {
		t.Errorf("both gateways' commands end as in %q, expected different values of --cluster-id", members[9].Command)
	}
	dev.sendSignal(syscall.SIGTERM)
	dev.waitForExit(0, "")
	requireStatusCode(t, postEvent(t, members[9], "last"), http.StatusCreated)
	requireLogData(t, members[5], "shared", "original", "last")
}

func TestVotersWithDifferentListsNameTheDifference(t *testing.T) {
	t.Parallel()
	basePort, names := reserveBasePort(t, 3), []string{"a", "b", "c"}
	var members []localcluster.Member
	for index, name := range names {
		// Only c lists itself; a and b expect another name at its address.
		lastName, port := map[bool]string{false: "d", true: "c"}[name == "c"], basePort+2*index
		startProcess(t, []string{
			"quorlog", "serve", "--role", "voter", "--name", name, "--listen", fmt.Sprint("127.0.0.1:", port), "--threads", "2",
			"--voters", fmt.Sprintf("a=127.0.0.1:%d,b=127.0.0.1:%d,%s=127.0.0.1:%d", basePort, basePort+2, lastName, basePort+4),
			"--data-dir", t.TempDir(), "--runtime-dir", t.TempDir(),
		})
		members = append(members, localcluster.Member{Name: name, HTTPURL: fmt.Sprint("http://127.0.0.1:", port+1)})
	}
	for _, member := range members {
		waitUntil(t, func() error {
			status, err := member.FetchStatus(t.Context())
			hasWarning := func(text string) bool {
				return slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, text) })
			}
			if err == nil && (!hasWarning("--voters differs") || hasWarning("; start ")) {
				return fmt.Errorf("%s has the warnings %q, expected the difference and no voter to start", member.Name, status.Warnings)
			}
			return err
		})
	}
}
