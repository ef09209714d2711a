package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

func TestRotationOfEveryKeyUnderLoadFailsNoAppend(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	names, oldToken, oldCA := cluster.ListMembers().ListNames(), cluster.createToken("append"), filepath.Join(t.TempDir(), "ca.pem")
	requireNoError(t, os.Link(cluster.GetClientSource().CAFile, oldCA))
	source := cluster.GetClientSource()
	source.TokenFile = filepath.Join(t.TempDir(), "token")
	replaceToken := func() {
		cluster.runCommand("token", "create", "--name", "load", "--scope", "append,read", "--output", source.TokenFile)
	}
	replaceToken()
	startLoad := func(protocol loadgen.Protocol) *loadgen.Generator {
		generator, err := loadgen.Start(t.Context(), loadgen.Config{
			// An HTTP connection has one append in flight, so the default of 16 would fall behind for ever at a latency of 80 ms.
			Producers: map[loadgen.Protocol]int{loadgen.ProtocolHTTP: 128}[protocol],
			Servers:   cluster.ListMembers().ListAddresses(), Credentials: source, Rate: 200, Protocol: protocol, Timeout: waitTimeout, IsMixed: protocol == loadgen.ProtocolNative,
		})
		requireNoError(t, err)
		return generator
	}
	nativeLoad, httpLoad := startLoad(loadgen.ProtocolNative), startLoad(loadgen.ProtocolHTTP)
	waitForLoads := func(delay time.Duration) {
		instant := clock.Now().Add(delay)
		waitForProgressSince(t, nativeLoad, instant)
		waitForProgressSince(t, httpLoad, instant)
	}

	cluster.runCommand("credentials", "renew")
	cluster.reloadCredentials(names...)
	for _, step := range []string{"prepare", "activate", "finish"} {
		cluster.runCommand("credentials", "rotate", step)
		for _, name := range names {
			cluster.reloadCredentials(name)
			// The load runs on each mixture of two steps.
			waitForLoads(200 * time.Millisecond)
		}
		if step == "activate" {
			replaceToken()
			// An HTTP client sends its token with each request, so its operator must deploy the new one.
			previousLoad := httpLoad
			httpLoad = startLoad(loadgen.ProtocolHTTP)
			expectNoRefusal(t, previousLoad)
		}
	}
	waitForLoads(transport.UntrustedClosePeriod)
	cluster.waitUntilReady()
	expectNoRefusal(t, nativeLoad)
	expectNoRefusal(t, httpLoad)

	for _, name := range names {
		if _, err := cluster.connectWithToken(name, oldToken).GetStatus(t.Context(), ""); !errors.Is(err, client.ErrUnauthenticated) {
			t.Errorf("%s answers a token of the removed key with %v", name, err)
		}
	}
	cluster.startCommand("status", "--ca-file", oldCA).waitForExit(1, "unknown authority")
	// A new process finds the voters only if they have signed their records with the new gossip key.
	requireNoError(t, cluster.Restart("gateway-1"))
	cluster.waitUntilReady()
}

func expectNoRefusal(t *testing.T, generator *loadgen.Generator) {
	t.Helper()
	result, err := generator.Finish()
	requireNoError(t, errors.Join(err, result.Err()))
	// Busy CPUs can make an append, or the predecessor of an ordered one, wait too long. A rotation causes neither of these codes.
	codes := slices.DeleteFunc(result.RefusalCodes, func(code problem.Code) bool { return code == problem.Overloaded || code == problem.PredecessorMissing })
	if result.AcknowledgedCount == 0 || len(codes) > 0 {
		t.Errorf("%s: %d acknowledged appends, and refusals with the codes %v", result.Protocol, result.AcknowledgedCount, codes)
	}
	t.Logf("%s: %d leader changes, longest gap %v", result.Protocol, result.LeaderChangeCount, result.MaxAckGap)
}
