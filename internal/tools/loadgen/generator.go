// Package loadgen runs the standard workload against a cluster, measures it, and verifies the
// log afterwards.
//
// The load is open loop: appends arrive as a Poisson process whatever the cluster does, and
// latency counts from the intended send time, retries included. Producers have Zipf rates,
// request IDs are random UUIDs, and 1% of the appends are resent as duplicates. Any number of
// generators may share a log: each verifies its own appends, and treats the rest as foreign.
package loadgen

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/credentials"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

// ErrNoLeaderRead reports that the end of the log could not be established.
var ErrNoLeaderRead = errors.New("no voter answered a leader read")

var errDivergentMember = errors.New("the log that was read back differs from that of the voters")

// Generator is a running load.
type Generator struct {
	// crossZoneStart is from before the load.
	crossZoneStart crossZoneSample

	config   Config
	dialer   *dialer
	workload workload
	protocol appendProtocol
	topology topology
	// clusterFollowers are the addresses of the followers of all hosts. It is empty without Config.MemberHost.
	clusterFollowers []string
	// servers are the members that producers connect to.
	servers []service.Member
	// fallbackServerCount counts the last servers, which a producer uses only after a failure.
	fallbackServerCount int
	shards              []*shard
	// producers are those of all shards, in the order of their first dials.
	producers   []*producer
	streams     []*stream
	dialSlots   chan struct{}
	firstOffset event.Offset
	startTime   clock.Instant
	// connectDuration is the time that all producers took to connect. It is final once clients have ended.
	connectDuration time.Duration
	// heapBallast is never accessed. It spaces out garbage collections; see reserveHeap.
	heapBallast []byte

	// senders are the goroutines that end once the load has drained, and clients those that end with ctx.
	senders, clients sync.WaitGroup
	ctx              context.Context
	cancel           context.CancelFunc
	stopProgress     func()

	endTime    atomic.Int64
	lastNumber atomic.Uint32
	lastError  atomic.Pointer[error]

	mutex       sync.Mutex
	readers     []*reader
	leaderships []checker.Leadership
	// firstAssignments and assignments are the earliest and latest that a voter has stated.
	firstAssignments, assignments service.VoterAssignments
}

// Run applies the load until config.Duration has passed or ctx ends, and returns the result of Finish.
func Run(ctx context.Context, config Config) (Result, error) {
	g, err := Start(ctx, config)
	if err != nil {
		return Result{}, err
	}
	notify.Sleep(ctx, g.getEndTime().Sub(clock.Now()))
	g.StopLoad()
	crossZoneBytes := g.crossZoneStart.measureBytesPerAppend(g.sampleCrossZoneBytes(ctx, g.crossZoneStart.members))
	result, err := g.Finish()
	result.CrossZoneBytesPerAppend = crossZoneBytes
	return result, err
}

// Start returns once the load has begun. ctx has no effect afterwards.
// The caller must call Finish.
func Start(ctx context.Context, config Config) (*Generator, error) {
	config.applyDefaults()
	err := config.validate()
	if err != nil {
		return nil, err
	}
	loaded, err := credentials.LoadClient(config.Credentials)
	if err != nil {
		return nil, err
	}
	g := &Generator{
		dialer:    &dialer{credentials: loaded, clusterID: config.ClusterID},
		config:    config,
		workload:  workload{seed: config.Seed, payload: config.Payload, eventBytes: config.EventBytes, topics: config.Topics, newTopicPeriod: config.NewTopicPeriod, keyCount: config.KeyCount, conditionalPercent: config.ConditionalPercent, hasMultipleEvents: config.IsMixed && config.Protocol != ProtocolHTTP},
		protocol:  newNativeProtocol(config.getAttemptTimeout()),
		dialSlots: make(chan struct{}, maxConcurrentDials),
	}
	if config.Protocol == ProtocolHTTP {
		g.protocol = httpProtocol
	}
	if g.topology, err = discoverTopology(ctx, g.dialer, config.Servers, config.getAttemptTimeout()); err != nil {
		return nil, err
	}
	g.firstOffset = g.fetchRecentOffset(ctx)
	if g.firstOffset, err = g.fetchEndOffset(ctx); err != nil {
		return nil, err
	}
	if config.Duration > 0 {
		g.crossZoneStart = g.sampleCrossZoneBytes(ctx, g.topology.listMembers(service.Roles...))
	}
	if config.MemberHost != "" {
		g.clusterFollowers = g.topology.listAddresses(service.RoleFollower, 0)
	}
	if err := g.topology.restrictToHost(config.MemberHost); err != nil {
		return nil, err
	}
	g.selectServers(ctx)
	g.reserveHeap()
	if err := g.createShards(); err != nil {
		closeShards(g.shards)
		return nil, err
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	for _, voter := range g.topology[service.RoleVoter] {
		g.clients.Go(func() { g.watchVoter(voter.Address) })
	}
	g.startTails()
	if config.ConnectsUnderLoad {
		g.startLoad()
		g.startDials()
		return g, nil
	}
	if err := g.waitForProducers(ctx, g.startDials()); err != nil {
		g.stopClients()
		return nil, err
	}
	// The garbage of TLS handshakes would otherwise start a collection in the first second of the load.
	runtime.GC()
	g.startLoad()
	return g, nil
}

// startDials returns a channel that gets an element for each producer's first connection.
func (g *Generator) startDials() <-chan struct{} {
	connected, start := make(chan struct{}, len(g.producers)), clock.Now()
	g.connectDuration = infiniteLatency
	var connectedCount, lastRank atomic.Int64
	for range min(len(g.producers), maxConcurrentDials) {
		g.clients.Go(func() {
			for rank := int(lastRank.Add(1)) - 1; rank < len(g.producers); rank = int(lastRank.Add(1)) - 1 {
				if current := g.producers[rank]; current.client != nil {
					current.connectClient()
				} else {
					current.connect(current.homeServerIndex, 0)
				}
				if g.ctx.Err() != nil {
					return
				}
				if int(connectedCount.Add(1)) == len(g.producers) {
					g.connectDuration = clock.Now().Sub(start)
				}
				connected <- struct{}{}
			}
		})
	}
	return connected
}

func (g *Generator) waitForProducers(ctx context.Context, connected <-chan struct{}) error {
	for connectedCount := range len(g.producers) {
		select {
		case <-connected:
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(g.config.Timeout):
			return fmt.Errorf("only %d of %d producers connected within %v: %s", connectedCount, len(g.producers), g.config.Timeout, g.describeLastError())
		}
	}
	return nil
}

func (g *Generator) startLoad() {
	fmt.Fprintln(g.config.Progress, "measuring")
	g.startTime = clock.Now()
	g.endTime.Store(int64(clock.Never))
	if g.config.Duration > 0 {
		g.endTime.Store(int64(g.startTime.Add(g.config.Duration)))
	}
	for _, s := range g.shards {
		g.senders.Go(s.run)
	}
	if g.config.IsMixed {
		g.startPolls()
		g.startStreams()
	}
	var printer sync.WaitGroup
	ctx, cancel := context.WithCancel(g.ctx)
	printer.Go(func() { g.printProgress(ctx) })
	g.stopProgress = func() {
		cancel()
		printer.Wait()
	}
}

// StartTime returns when the load began.
func (g *Generator) StartTime() clock.Instant { return g.startTime }

// HasProgressSince reports whether an append that arrived after instant has been acknowledged.
func (g *Generator) HasProgressSince(instant clock.Instant) (hasProgress bool) {
	for _, s := range g.shards {
		s.mutex.Lock()
		hasProgress = hasProgress || s.latestAcknowledgedArrival > instant
		s.mutex.Unlock()
	}
	return hasProgress
}

func (g *Generator) getEndTime() clock.Instant { return clock.Instant(g.endTime.Load()) }

func (g *Generator) allocateNumber() checker.AppendNumber {
	return checker.AppendNumber(g.lastNumber.Add(1))
}

func (g *Generator) recordError(err error) { g.lastError.Store(&err) }

func (g *Generator) describeLastError() string {
	if err := g.lastError.Load(); err != nil {
		return (*err).Error()
	}
	return "every connection was busy"
}
