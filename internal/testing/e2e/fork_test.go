package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func TestVoterWithOtherHistoryServesNothing(t *testing.T) {
	runWithOtherHistories(t, func(t *testing.T, pair *clusterPair) {
		pair.installOtherDirectory("voter-5")
		pair.own.waitForStatus(func(service.Status) bool { return true }, "voter-5")
		requireNoError(t, pair.own.Wipe("follower-1", "gateway-1"))
		pair.requireOwnHistory("gateway-1", "follower-1")
		pair.appendOwn("later", 2*ownEventCount)
		pair.requireOwnHistory("gateway-1", "follower-1", "voter-1")

		for _, query := range []string{"consistency=leader", "consistency=follower&min_end_offset=0"} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if body, err := pair.own.GetMember("voter-5").SendRequest(ctx, "GET", "/v1/events?from=0&"+query, nil); err == nil {
				t.Errorf("voter-5 answered a read with %s: %.200s", query, body)
			}
			cancel()
		}
		requireNoError(t, pair.own.Wipe("voter-5"))
		pair.requireOwnHistory("voter-5")
		pair.own.waitForStatus(func(status service.Status) bool { return len(status.Warnings) == 0 }, "gateway-1", "follower-1")
	})
}

func TestVoterWithOtherHistoryCannotContaminateEmptyVoter(t *testing.T) {
	runWithOtherHistories(t, func(t *testing.T, pair *clusterPair) {
		pair.installOtherDirectory("voter-5")
		requireNoError(t, pair.own.Wipe("voter-4", "follower-1"))
		pair.requireOwnHistory("voter-4")
		// Every later commit needs voter-4.
		requireNoError(t, pair.own.Kill("voter-1"))
		pair.appendOwn("later", 1)
		pair.requireOwnHistory("voter-4", "follower-1", "gateway-1")
	})
}

func TestFollowerDiscardsCacheOfOtherHistory(t *testing.T) {
	runWithOtherHistories(t, func(t *testing.T, pair *clusterPair) {
		pair.installOtherDirectory("follower-1")
		// Followers are the first source of a catch-up and of a gateway's reads.
		requireNoError(t, pair.own.Wipe("voter-4", "gateway-1"))
		pair.requireOwnHistory("follower-1", "voter-4", "gateway-1")
		pair.appendOwn("later", 1)
		requireNoError(t, pair.own.Restart("follower-1"))
		pair.requireOwnHistory("follower-1")
	})
}

func TestMemberIgnoresAMajorityOfSeedsInAForkWithAHigherTerm(t *testing.T) {
	t.Parallel()
	pair := startClusterPair(t, otherHistories["fork"])
	pair.own.waitUntilReady()
	getTerm := func(cluster testCluster) event.Term {
		status, err := cluster.WaitForLeader(newWaitContext(t))
		requireNoError(t, err)
		return status.Term
	}
	for getTerm(pair.other) <= getTerm(pair.own) {
		pair.other.transferLeadership()
	}
	// --join accumulates, so these seven follow the five voters of own.
	otherSeeds := []string{"--join", strings.Join(pair.other.ListMembers().ListAddresses(), ",")}
	requireNoError(t, pair.own.RestartWithFlags(otherSeeds, "gateway-1", "follower-1"))
	pair.appendOwn("later", 1)
	pair.requireOwnHistory("gateway-1", "follower-1")

	voters := pair.own.listVoterNames()
	requireNoError(t, errors.Join(pair.own.Kill(voters...), pair.own.Restart("gateway-1", "follower-1")))
	pair.own.waitForStatus(hasWarning("is in cluster "+pair.other.GetClusterID()), "gateway-1", "follower-1")
	pair.own.waitForRefusal("gateway-1")
	requireNoError(t, pair.own.Restart(voters...))
	pair.appendOwn("after-outage", 1)
	pair.requireOwnHistory("gateway-1", "follower-1")
	for _, cluster := range []testCluster{pair.own, pair.other} {
		cluster.waitUntilReady()
		for _, listed := range waitForValue(t, cluster.GetMember("voter-1").FetchMembers) {
			if expected := cluster.GetMember(listed.Name).Address; listed.Address != expected {
				t.Errorf("%s is listed at %s, expected %s", listed.Name, listed.Address, expected)
			}
		}
	}
}

// Until its fork, a copy's incarnations have the original's addresses.
func TestCopyWithLateVoterForwardsNothingToOriginal(t *testing.T) {
	t.Parallel()
	layout := localcluster.Config{VoterCount: 5, GatewayCount: 1}
	originalConfig, copyConfig := planCluster(t, layout), planCluster(t, layout)
	original, copied := startPlannedCluster(t, originalConfig), startPlannedCluster(t, copyConfig)
	sharedData := original.appendNumbered("shared", sharedEventCount)
	voters := copied.ListMembers().FilterByRole(service.RoleVoter).ListNames()
	requireNoError(t, copied.Kill(copied.ListMembers().ListNames()...))
	requireNoError(t, original.Stop())
	requireNoError(t, os.RemoveAll(filepath.Join(copyConfig.Directory, "data")))
	copyDataDirectories(t, originalConfig, copyConfig)
	original = startPlannedCluster(t, originalConfig)
	for range 3 {
		original.transferLeadership() // An uplink prefers the leader with the higher term.
	}

	requireNoError(t, copied.Restart(voters[:4]...))
	copied.waitForStatus(func(service.Status) bool { return true }, voters[:4]...)
	// The timeout exceeds the delay after which an uplink without a leader tries other addresses.
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	for notify.Sleep(ctx, 100*time.Millisecond) {
		if origin := fetchDiscovery(t, copied.GetMember(voters[0])).Origin; origin != nil && origin.Leader.Address != copied.GetMember(origin.Leader.Name).Address {
			t.Fatalf("%s of the copy follows %+v, expected no leader outside the copy", voters[0], origin.Leader)
		}
	}
	requireNoError(t, copied.Restart(voters[4]))
	requireNoError(t, copied.ForkCluster(newWaitContext(t)))
	copied.waitForStatus(isReady, voters...)
	for _, name := range voters {
		requireStatusCode(t, postEvent(t, copied.GetMember(name), name), http.StatusCreated)
	}
	requireLogData(t, original.GetMember("gateway-1"), sharedData...)
	requireLogData(t, copied.GetMember(voters[0]), slices.Concat(sharedData, voters)...)
}

func TestClientDoesNotMoveToRunningFork(t *testing.T) {
	t.Parallel()
	pair := startClusterPair(t, otherHistories["fork"])
	pair.waitUntilBothDiscoverLeaders(t, "gateway-1")
	servers := []string{pair.own.GetMember("gateway-1").Address, pair.other.GetMember("gateway-1").Address, pair.own.GetMember("voter-1").Address}
	producer := connectClient(t, client.Config{Servers: servers, DisableDiscovery: true})
	reader := connectClient(t, client.Config{Servers: servers, DisableDiscovery: true})
	appendAndRead := func(data string) error {
		receipt, err := producer.Append(t.Context(), data, client.Event{Data: []byte(data)})
		if err != nil {
			return err
		}
		page, err := reader.Read(t.Context(), client.ReadRequest{From: receipt.Offset, Limit: 1})
		if err == nil && (int(receipt.Offset) != len(pair.ownData) || len(page.Records) != 1 || string(page.Records[0].Data) != data) {
			t.Fatalf("%q was stored at offset %d, expected %d, and the read returned %+v", data, receipt.Offset, len(pair.ownData), page.Records)
		}
		pair.ownData = append(pair.ownData, data)
		return err
	}
	// A new client has no history, so it would take the fork if its first server answered later than its hedge.
	requireNoError(t, pair.other.Pause("gateway-1"))
	requireNoError(t, appendAndRead("first"))
	finder := connectClient(t, client.Config{Servers: servers, DisableDiscovery: true})
	_, err := finder.Append(t.Context(), "first", client.Event{Data: []byte("first")})
	requireNoError(t, errors.Join(err, pair.other.Resume("gateway-1")))
	pair.waitUntilBothDiscoverLeaders(t, "gateway-1")
	requireNoError(t, pair.own.Terminate("gateway-1"))
	requireNoError(t, appendAndRead("second"))
	requireNoError(t, pair.own.Terminate("voter-1"))
	// An append that is written before the client sees its connection close has an unknown outcome.
	waitUntilConnectionsClose(t, pair.own.GetMember("voter-1").Address)
	if err := appendAndRead("third"); !errors.Is(err, client.ErrHistoryMismatch) || !errors.Is(err, client.ErrRefused) {
		t.Fatalf("an append with only the fork reachable returned %v, expected a refusal with ErrHistoryMismatch", err)
	}
	if _, err := finder.FindRequest(t.Context(), "first"); !errors.Is(err, client.ErrHistoryMismatch) {
		t.Fatalf("a lookup with only the fork reachable returned %v, expected ErrHistoryMismatch", err)
	}
}

// waitUntilConnectionsClose waits until every process has closed its sockets to the IPv4 address of a member that has exited.
func waitUntilConnectionsClose(t *testing.T, address string) {
	t.Helper()
	proc, err := procfs.NewDefaultFS()
	requireNoError(t, err)
	waitUntil(t, func() error {
		sockets, err := proc.NetTCP() //nolint:staticcheck // Its replacement is a netlink dependency, which only this test would need.
		for _, socket := range sockets {
			isOpen := socket.St == unix.BPF_TCP_ESTABLISHED || socket.St == unix.BPF_TCP_CLOSE_WAIT
			if isOpen && fmt.Sprintf("%s:%d", socket.RemAddr, socket.RemPort) == address {
				return fmt.Errorf("local port %d is still connected to %s", socket.LocalPort, address)
			}
		}
		return err
	})
}

// The fork's request ID index lacks the IDs of this cluster, so a voter that copied it would store them twice.
func TestEmptyVoterCopiesNoCheckpointOfFork(t *testing.T) {
	t.Parallel()
	planWithArchive := func() localcluster.Config {
		config := planArchiveCluster(t, newArchiveDirectory(t))
		config.VoterCount = 5
		config.BasePort = reserveBasePort(t, config.CountMembers())
		return config
	}
	ownConfig, otherConfig := planWithArchive(), planWithArchive()
	pair := &clusterPair{own: startPlannedCluster(t, ownConfig)}
	pair.own.archiveEvent("shared")
	requireNoError(t, pair.own.Stop())
	otherConfig = cloneCluster(t, ownConfig, otherConfig)
	requireNoError(t, os.CopyFS(otherConfig.Archive.Location, os.DirFS(ownConfig.Archive.Location)))
	pair.other = startPlannedCluster(t, otherConfig)
	pair.other.archiveEvent("other")
	requireNoError(t, pair.other.Stop())
	pair.own = startPlannedCluster(t, ownConfig)
	ownOffset := pair.own.archiveEvent("own")

	// The first voter is the first source of a checkpoint.
	pair.installOtherDirectory("voter-1")
	requireNoError(t, pair.own.Wipe("voter-5"))
	pair.own.waitForStatus(isReady, "voter-5")
	waitUntil(t, func() error {
		status, err := pair.own.GetMember("voter-5").FetchStatus(t.Context())
		if err == nil && status.Leader == nil {
			return errors.New("voter-5 knows no leader")
		} else if err == nil {
			leader := pair.own.GetMember(*status.Leader)
			_, err = connectToMember(t, leader).TransferLeadership(t.Context(), leader.Address, "voter-5")
		}
		return err
	})
	pair.own.requireDuplicate("own", ownOffset)
	if _, err := connectToMember(t, pair.own.GetMember("voter-5")).FindRequest(t.Context(), "other"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the lookup of the fork's request ID returned %v, expected ErrNotFound", err)
	}
	if !reflect.DeepEqual(readLog(t, pair.own.GetMember("voter-5")), readLog(t, pair.own.GetMember("voter-2"))) {
		t.Error("voter-5 and voter-2 serve different logs")
	}
}
