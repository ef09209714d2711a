// Package kafkaapi serves the log to Kafka clients from a service.Backend. Each partition is a view of the log,
// with the log's offsets. docs/kafka.md describes it for users.
package kafkaapi

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	kafkagroup "github.com/quorlog/quorlog/internal/api/kafka/group"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/api/metrics"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/rawsocket"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// Config holds the parameters of Serve.
type Config struct {
	// Name and Role are this member's.
	Name    string
	Role    service.Role
	Backend service.Backend
	Store   kafkastate.Store
	Logger  *slog.Logger
	// Registry gets the metrics.
	Registry metrics.Registry
	// Losses, unless nil, gets the connections that may have lost records.
	Losses *LossReport
	// InspectBroker, unless nil, asks the member at a native address for its state.
	InspectBroker func(ctx context.Context, address string) (BrokerState, error)
	// Consumers is this member's tracker. CheckConsumer, unless nil, calls IsConsumerMissing on that of the member at a native address.
	Consumers     *ConsumerTracker
	CheckConsumer func(ctx context.Context, address string, key uint64) (isMissing bool, err error)
	// SharedKeys, unless nil, is the source of this member's BrokerState.SharedKeys.
	SharedKeys *SharedKeyDetector
}

type server struct {
	Config
	topology          topologyCache
	coordinator       *kafkagroup.Coordinator
	partitionEnds     partitionEnds
	idleCursors       idleCursorQueue
	metrics           *metrics.Kafka
	refusalLog        refusalLog
	pauses            pauseDetector
	iteratorWarning   sync.Once
	connectionCount   atomic.Uint32
	isHandingOver     atomic.Bool
	topicList         *topicList
	savedTimeSearches *lru.Cache[timeSearchKey, timeSearchProgress]
	bypassVerdicts    *lru.Cache[routingKey, bypassVerdict]
	// cutOffTime, unless nil, is when isCutOff last returned true.
	cutOffTime atomic.Pointer[time.Time]
	// storedEnds has, by kafkaproducer.Identity.IDPrefix, the StoredEnd of the last split batch that any connection has acknowledged.
	storedEnds *lru.Cache[string, kafkastate.Sequence]
	// comparisonMemory covers the reads of compareResends. It is apart from ClientMemory, which the batches that wait for those reads can fill.
	comparisonMemory *budget.Budget
	// bulkWindow makes the connections with a backlog wait, before the append path refuses them for lack of memory.
	bulkWindow window
	// producerCalls has maxProducerCalls slots.
	producerCalls *semaphore.Weighted
}

func newServer(config Config) *server {
	s := &server{Config: config, topology: topologyCache{inspector: config.Backend.Inspector}, topicList: newTopicList(config.Backend.TopicRegistry)}
	s.savedTimeSearches, _ = lru.New[timeSearchKey, timeSearchProgress](maxSavedTimeSearches) // The size is positive.
	s.bypassVerdicts, _ = lru.New[routingKey, bypassVerdict](maxTrackedClients)
	s.storedEnds, _ = lru.New[string, kafkastate.Sequence](maxStoredEnds)
	s.comparisonMemory = &budget.Budget{Limit: config.Backend.Resources.ClientMemory.Limit / comparisonMemoryDivisor, Granularity: budget.UnreservedBytes, EvictionAge: overloadTimeout}
	s.bulkWindow = newWindow(config.Backend.Resources.ClientMemory.Limit / bulkWindowDivisor)
	s.producerCalls = semaphore.NewWeighted(maxProducerCalls)
	s.topology.inspectBroker = config.InspectBroker
	s.Losses, s.SharedKeys = cmp.Or(s.Losses, new(LossReport)), cmp.Or(s.SharedKeys, new(SharedKeyDetector))
	s.refusalLog.logger, s.refusalLog.byKind = config.Logger, map[[2]string]*refusalLogState{}
	s.partitionEnds.finder, s.idleCursors = config.Backend.PartitionEndFinder, newIdleCursorQueue()
	s.coordinator = kafkagroup.NewCoordinator(kafkagroup.Config{
		Name: config.Name, Store: config.Store, ListCandidates: s.listCoordinatorNames, IsPartitioned: s.isPartitioned, Logger: config.Logger,
	})
	s.metrics = config.Registry.RegisterKafka(s.coordinator)
	config.Backend.Drain.Subscribe(s.startHandover)
	return s
}

// Serve answers requests until ctx ends. It then closes listener, and answers the requests that it has read.
func Serve(ctx context.Context, listener net.Listener, config Config) {
	newServer(config).serveListener(ctx, listener)
}

func (s *server) serveListener(ctx context.Context, listener net.Listener) {
	defer s.coordinator.UnloadGroups()
	var connections sync.WaitGroup
	defer connections.Wait()
	backgroundCtx, cancelBackground := context.WithCancel(ctx)
	defer cancelBackground()
	connections.Go(func() { s.coordinator.RunReconciliation(backgroundCtx) })
	connections.Go(func() { s.runIdleCursorJobs(backgroundCtx) })
	connections.Go(func() { s.pauses.runProbes(backgroundCtx) })
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		socket, err := transport.AcceptConn(listener)
		if err != nil {
			return
		}
		descriptor := budget.ClientDescriptors.NewReservation(nil)
		if !descriptor.Resize(1) {
			s.recordClose(refusal{apiName: noAPIName, clientHost: socket.RemoteAddr().String(), cause: errNoDescriptors})
			enableReset(socket)
			socket.Close()
			continue
		}
		connections.Go(func() {
			defer descriptor.Release()
			s.Backend.KafkaConnections.RecordAccept()
			defer s.Backend.KafkaConnections.RecordClose()
			s.Logger.Debug("closed a Kafka connection", "client", socket.RemoteAddr(), "error", s.serveConnection(ctx, rawsocket.WrapConn(socket)))
		})
	}
}
