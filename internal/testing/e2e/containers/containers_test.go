//go:build integration

package containers

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/credentials"
	"github.com/quorlog/quorlog/internal/testing/chaos/sandbox"
)

// waitTimeout detects hangs, and is not a speed target.
const waitTimeout = time.Minute

func TestMain(m *testing.M) {
	if !sandbox.IsInside() {
		exitCode, err := sandbox.RunSelf(context.Background())
		if err != nil {
			log.Fatal(err)
		}
		os.Exit(exitCode)
	}
	if err := sandbox.Initialize(); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// waitUntil polls check until it returns nil.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(deadline) {
			requireNoError(t, err)
			return
		}
	}
}

func TestSecretWithTheDefaultModeIsRefusedWithItsRemedy(t *testing.T) {
	cluster := newPodCluster(t)
	voter := cluster.voters[0]
	voter.spec.Volumes[0].Secret.DefaultMode = 0
	cluster.startPod(voter)
	defer time.AfterFunc(waitTimeout, func() { _ = voter.command.Process.Kill() }).Stop()
	exitError := voter.command.Wait()
	if output, err := os.ReadFile(voter.logPath); exitError == nil || err != nil || !strings.Contains(string(output), "defaultMode: 0440") {
		t.Errorf("the voter ended with %v, expected a failure that names defaultMode", exitError)
	}
}

// numberedLog appends events whose request IDs are their expected offsets.
type numberedLog struct {
	*client.Client
	eventCount int
}

func (l *numberedLog) appendEvent(ctx context.Context) error {
	receipt, err := l.Append(ctx, fmt.Sprint(l.eventCount), client.Event{})
	if err == nil && int(receipt.Offset) != l.eventCount {
		err = fmt.Errorf("append %d has offset %d", l.eventCount, receipt.Offset)
	}
	l.eventCount++
	return err
}

func (l *numberedLog) requireAllEvents(t *testing.T) {
	t.Helper()
	requireNoError(t, l.appendEvent(t.Context()))
	for readCount := 0; readCount < l.eventCount; {
		page, err := l.Read(t.Context(), client.ReadRequest{From: client.Offset(readCount)})
		if err != nil || len(page.Records) == 0 {
			t.Fatalf("the log ends after %d of %d events, with the error %v", readCount, l.eventCount, err)
		}
		for _, record := range page.Records {
			if record.RequestID != fmt.Sprint(readCount) {
				t.Fatalf("offset %d has the request ID %q", readCount, record.RequestID)
			}
			readCount++
		}
	}
}

func TestStatefulSetKeepsItsLogWhilePodsAreReplaced(t *testing.T) {
	cluster := newPodCluster(t)
	cluster.installCluster()
	connected, err := client.New(client.Config{
		Servers: []string{cluster.gateways[0].hostName + ":7400"}, Timeout: waitTimeout,
		Credentials: credentials.NewDirectorySource(filepath.Join(cluster.credentialsDirectory, "admin")),
	})
	requireNoError(t, err)
	defer connected.Close()
	events := &numberedLog{Client: connected}
	events.requireAllEvents(t)

	cluster.runRollingUpdate(events)
	waitUntil(t, func() error {
		members, err := events.ListMembers(t.Context(), "")
		isImpaired := func(listed client.Member) bool { return listed.State != service.Alive || len(listed.Impairments) > 0 }
		if err == nil && (len(members) != len(cluster.listPods()) || slices.ContainsFunc(members, isImpaired)) {
			err = fmt.Errorf("gossip has not reached every new address: %+v", members)
		}
		return err
	})
	events.requireAllEvents(t)

	t.Log("replacing a majority of the voters at once")
	for _, voter := range cluster.voters[:3] {
		cluster.deletePod(voter, syscall.SIGKILL)
	}
	for _, voter := range cluster.voters[:3] {
		cluster.startPod(voter)
	}
	cluster.waitUntilReady(cluster.listPods()...)
	events.requireAllEvents(t)

	t.Log("replacing all pods")
	for _, p := range cluster.listPods() {
		cluster.deletePod(p, syscall.SIGKILL)
	}
	cluster.startOneAtATime()
	events.requireAllEvents(t)
}

// installCluster follows docs/containers.md. As on an operator's machine, the command reaches the voters only by other addresses than their own.
func (c *podCluster) installCluster() {
	var addresses []string
	for _, voter := range c.voters {
		c.startPod(voter)
		addresses = append(addresses, voter.address+":7400")
	}
	requireNoError(c.t, os.WriteFile(c.hostsPath, nil, 0o644))
	c.clusterID = runProgram(c.t, "", c.voters[0].root+"/quorlog", "cluster", "create", "--timeout", "1m",
		"--credentials", filepath.Join(c.credentialsDirectory, "admin"), "--servers", strings.Join(addresses, ","))
	for _, gateway := range c.gateways {
		c.startPod(gateway)
	}
	c.waitUntilReady(c.listPods()...)
}

// startOneAtATime starts the gateways first, when no voter's name resolves. Without their freshness
// markers, voters need all their peers, so no pod may be ready before the last.
func (c *podCluster) startOneAtATime() {
	pods := slices.Concat(c.gateways, c.voters)
	for index, next := range pods {
		for _, started := range pods[:index] {
			c.waitForProbe(started, started.spec.Containers[0].LivenessProbe)
			if c.runProbe(started, started.spec.Containers[0].ReadinessProbe) == nil {
				c.t.Errorf("%s is ready before %s has started", started.name, next.name)
			}
		}
		c.startPod(next)
	}
	c.waitUntilReady(pods...)
}

// runRollingUpdate replaces each pod once the previous one is ready, and requires that no append fails meanwhile.
func (c *podCluster) runRollingUpdate(events *numberedLog) {
	updating, endUpdate := context.WithCancel(c.t.Context())
	var producer errgroup.Group
	var maxLatency time.Duration
	producer.Go(func() (err error) {
		for err == nil && notify.Sleep(updating, 10*time.Millisecond) {
			startTime := time.Now()
			err = events.appendEvent(c.t.Context())
			maxLatency = max(maxLatency, time.Since(startTime))
		}
		return err
	})
	for _, p := range slices.Backward(c.listPods()) {
		startTime := time.Now()
		c.deletePod(p, syscall.SIGTERM)
		c.startPod(p)
		c.waitUntilReady(p)
		c.t.Logf("replaced %s in %s", p.name, time.Since(startTime))
	}
	endUpdate()
	requireNoError(c.t, producer.Wait())
	c.t.Logf("the slowest of %d appends took %s", events.eventCount, maxLatency)
}
