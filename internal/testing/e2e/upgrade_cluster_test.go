//go:build integration

package e2e

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// release is a released version whose members and clients can connect to this one.
type release struct {
	commit string
	level  wire.FeatureLevel
	// binary is set by buildReleasedBinary.
	binary string
}

var (
	release030 = release{commit: "781a78538eaa4a2f9fe9fa89616c1c7c76771a84", level: wire.FeatureLevel3}
	release040 = release{commit: "268649449d23d5facedbbcd11aada5d924beb2f8", level: wire.FeatureLevel4}
)

// buildReleasedBinary returns released with a binary that is built from its commit.
func buildReleasedBinary(t *testing.T, released release) release {
	if output, err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", released.commit+"^{commit}").CombinedOutput(); err != nil {
		t.Fatalf("this test builds commit %s, which the checkout lacks; use a full clone, or run `git fetch --unshallow`: %v\n%s", released.commit, err, output)
	}
	directory := t.TempDir()
	runOutsideCheckout(t, directory, `git -C "$SOURCE" archive -o "$CHECKOUT/source.tar" `+released.commit+`
cd "$CHECKOUT"; tar -xf source.tar; go build -buildvcs=false -o "$GOBIN" ./cmd/quorlog`)
	released.binary = filepath.Join(directory, "quorlog")
	return released
}

// mixedCluster is a cluster in which each member runs the released or the current binary.
type mixedCluster struct {
	testCluster
	releasedBinary, currentBinary string
	releasedLevel                 wire.FeatureLevel
}

// startMixedCluster runs the released binary on the members that isReleased selects.
func startMixedCluster(t *testing.T, config localcluster.Config, released release, isReleased func(localcluster.Member) bool) mixedCluster {
	config.HasReleasedMembers = true
	linkDirectory, wrapCommand := t.TempDir(), config.WrapCommand
	config.WrapCommand = func(member localcluster.Member) []string {
		binary := config.Executable
		if isReleased(member) {
			binary = released.binary
		}
		member.Command[0] = filepath.Join(linkDirectory, member.Name, "quorlog")
		linkBinary(t, binary, member)
		if wrapCommand != nil {
			return wrapCommand(member)
		}
		return member.Command
	}
	return mixedCluster{startPlannedCluster(t, config), released.binary, config.Executable, released.level}
}

// linkBinary selects the binary of the member's next start.
func linkBinary(t testing.TB, binary string, member localcluster.Member) {
	path := member.Command[0]
	requireNoError(t, cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.RemoveAll(path), os.Symlink(binary, path)))
}

// restartWithBinary restarts a member as docs/operations.md describes, and waits until all are ready.
func (c mixedCluster) restartWithBinary(binary, name string) {
	c.t.Helper()
	c.t.Logf("restarting %s with %s", name, binary)
	linkBinary(c.t, binary, c.GetMember(name))
	requireNoError(c.t, errors.Join(c.Terminate(name), c.Restart(name)))
	c.waitUntilReady()
	c.waitForStatus(func(s service.Status) bool {
		return (s.MaxFeatureLevel == wire.MaxFeatureLevel) == (binary == c.currentBinary)
	}, name)
}

// startReleasedCommand is startCommand with the released binary, and so with the released Go client.
func (c mixedCluster) startReleasedCommand(arguments ...string) *testProcess {
	c.config.Executable = c.releasedBinary
	return c.startCommand(arguments...)
}

func (c mixedCluster) listNames(role service.Role) []string {
	return c.ListMembers().FilterByRole(role).ListNames()
}

func (c mixedCluster) requireReleasedFeatureLevel() {
	c.t.Helper()
	for _, member := range c.ListMembers() {
		if status := waitForValue(c.t, member.FetchStatus); status.FeatureLevel > c.releasedLevel {
			c.t.Fatalf("%s has feature level %d while a member runs the released binary, expected %d", member.Name, status.FeatureLevel, c.releasedLevel)
		}
	}
}
