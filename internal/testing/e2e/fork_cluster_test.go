package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// otherHistory describes how a second cluster relates to the first.
type otherHistory struct {
	// isFork makes it a forked copy of the first. isClone makes it a block-level clone, which has the
	// first's ID and addresses, and so stops before the first resumes. Otherwise it is unrelated.
	isFork, isClone bool
	// eventCount is the number of events that only it has. The first has ownEventCount of its own.
	eventCount int
}

const sharedEventCount, ownEventCount = 10, 40

var otherHistories = map[string]otherHistory{
	"foreign":       {eventCount: 2 * ownEventCount},
	"fork":          {isFork: true, eventCount: 2 * ownEventCount},
	"shorter clone": {isClone: true, eventCount: ownEventCount / 2},
	"longer clone":  {isClone: true, eventCount: 2 * ownEventCount},
}

// clusterPair is two clusters with the same member names.
type clusterPair struct {
	own, other testCluster
	// ownData is the data of each event of own.
	ownData []string
}

// runWithOtherHistories calls test for each of otherHistories.
func runWithOtherHistories(t *testing.T, test func(*testing.T, *clusterPair)) {
	t.Parallel()
	for name, history := range otherHistories {
		t.Run(name, func(t *testing.T) { test(t, startClusterPair(t, history)) })
	}
}

func startClusterPair(t *testing.T, history otherHistory) *clusterPair {
	layout := localcluster.Config{VoterCount: 5, FollowerCount: 1, GatewayCount: 1}
	ownConfig, otherConfig := planCluster(t, layout), planCluster(t, layout)
	pair := &clusterPair{own: startPlannedCluster(t, ownConfig)}
	pair.ownData = pair.own.appendNumbered("shared", sharedEventCount)
	// The other cluster runs while the first is stopped, as it would on a network of its own.
	requireNoError(t, pair.own.Stop())
	if history.isFork {
		copyDataDirectories(t, ownConfig, otherConfig)
	}
	if history.isClone {
		otherConfig = cloneCluster(t, ownConfig, otherConfig)
	}
	pair.other = startPlannedCluster(t, otherConfig)
	pair.other.appendNumbered("other", history.eventCount)
	if history.isClone {
		requireNoError(t, pair.other.Stop())
	}
	pair.own = startPlannedCluster(t, ownConfig)
	pair.appendOwn("own", ownEventCount)
	// A restart empties the voters' memory, where recent checksums would reveal the fork without a proof.
	pair.own.restartAll()
	return pair
}

func copyDataDirectories(t *testing.T, source, target localcluster.Config) {
	requireNoError(t, os.CopyFS(filepath.Join(target.Directory, "data"), os.DirFS(filepath.Join(source.Directory, "data"))))
}

// cloneCluster imitates block-level snapshots of the stopped source, and returns target with its ports.
func cloneCluster(t *testing.T, source, target localcluster.Config) localcluster.Config {
	entries, err := os.ReadDir(filepath.Join(source.Directory, "data"))
	requireNoError(t, err)
	for _, entry := range entries {
		directory := filepath.Join(target.Directory, "data", entry.Name())
		requireNoError(t, errors.Join(os.MkdirAll(directory, 0o700), localcluster.CloneDirectory(directory, filepath.Join(source.Directory, "data", entry.Name()))))
	}
	target.BasePort = source.BasePort
	return target
}

func isReady(status service.Status) bool { return status.IsReady }

// appendNumbered appends one batch for each event, and returns their data, which are also their request IDs.
func (c testCluster) appendNumbered(prefix string, eventCount int) (data []string) {
	c.t.Helper()
	c.waitForStatus(isReady, "gateway-1")
	producer := connectToMember(c.t, c.GetMember("gateway-1"))
	for index := range eventCount {
		data = append(data, fmt.Sprint(prefix, "-", index))
		_, err := producer.Append(c.t.Context(), data[index], client.Event{Data: []byte(data[index])})
		requireNoError(c.t, err)
	}
	return data
}

func (p *clusterPair) appendOwn(prefix string, eventCount int) {
	p.ownData = append(p.ownData, p.own.appendNumbered(prefix, eventCount)...)
}

// installOtherDirectory restarts a member of own on the data directory of its namesake in other, and stops other.
func (p *clusterPair) installOtherDirectory(name string) {
	t, target := p.own.t, p.own.GetMember(name).DataDirectory
	requireNoError(t, p.other.Stop())
	requireNoError(t, p.own.Terminate(name))
	requireNoError(t, localcluster.EmptyDirectory(target))
	requireNoError(t, localcluster.CloneDirectory(target, p.other.GetMember(name).DataDirectory))
	requireNoError(t, p.own.Reboot(name))
}

// requireOwnHistory reads each offset by itself through the named members. A read of the whole log
// would notice a foreign range at its boundary.
func (p *clusterPair) requireOwnHistory(names ...string) {
	t := p.own.t
	t.Helper()
	for _, name := range names {
		p.own.waitForStatus(isReady, name)
		for offset, expected := range slices.Backward(p.ownData) {
			var actual []byte
			waitUntil(t, func() (err error) {
				actual, err = p.own.GetMember(name).SendRequest(t.Context(), "GET", fmt.Sprintf("/v1/events/%d?consistency=leader", offset), nil)
				return err
			})
			if string(actual) != expected {
				t.Fatalf("%s returned %q at offset %d, expected %q", name, actual, offset, expected)
			}
		}
		requireLogData(t, p.own.GetMember(name), p.ownData...)
	}
}

// fetchDiscovery returns what a member tells a client or a joining member.
func fetchDiscovery(t *testing.T, server localcluster.Member) (discovery clientproto.Discovery) {
	conn := dialNative(t, server)
	defer conn.Close()
	request := clientproto.Request{Kind: clientproto.KindDiscover, ID: 1}
	requireNoError(t, conn.Send(request.Kind, request.Encode(nil)))
	frame, err := conn.Receive()
	requireNoError(t, err)
	reply, err := clientproto.DecodeReply(frame)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(reply.Document, &discovery))
	return discovery
}

// waitUntilBothDiscoverLeaders outlasts a cached clientproto.Discovery from before the named members found their leaders.
func (p *clusterPair) waitUntilBothDiscoverLeaders(t *testing.T, name string) {
	for _, cluster := range []testCluster{p.own, p.other} {
		waitUntil(t, func() error {
			if fetchDiscovery(t, cluster.GetMember(name)).Origin == nil {
				return fmt.Errorf("%s names no leader", name)
			}
			return nil
		})
	}
}
