package e2e

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/IBM/sarama"

	kafkaapi "github.com/quorlog/quorlog/internal/api/kafka"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/api/metrics"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// gatewayPair is two Kafka servers in this process, whose backends state whether they have a quorum.
type gatewayPair struct {
	listeners []net.Listener
	members   []service.Member
}

func newGatewayPair(t *testing.T, state service.Liveness) (pair gatewayPair) {
	for _, name := range []string{"gateway-1", "gateway-2"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		pair.listeners = append(pair.listeners, listener)
		pair.members = append(pair.members, service.Member{Name: name, Role: service.RoleGateway, State: state, KafkaAddress: listener.Addr().String()})
	}
	return pair
}

func (p gatewayPair) startServer(t *testing.T, index int, backend service.Backend) {
	backend.HistoryGuard.GetClusterID = func() event.ClusterID { return event.ClusterID{1} }
	config := kafkaapi.Config{
		Name: p.members[index].Name, Role: service.RoleGateway, Backend: backend, Logger: slog.New(slog.DiscardHandler), Registry: metrics.NewRegistry(),
		Store:     kafkastate.NewStore(servicetest.NewState(100), servicetest.GetMaxFeatureLevel),
		Consumers: kafkaapi.NewConsumerTracker(service.RoleGateway), SharedKeys: new(kafkaapi.SharedKeyDetector),
	}
	var serving sync.WaitGroup
	serving.Go(func() { kafkaapi.Serve(t.Context(), p.listeners[index], config) })
	t.Cleanup(serving.Wait)
}

func newBackendWithTopics(log *servicetest.Log) service.Backend {
	backend := log.NewBackend()
	for _, name := range []string{"scans", "payments"} {
		_, _, _ = backend.CreateTopic(context.Background(), service.Topic{Name: name, PartitionCount: 3}) // The registry is in memory.
	}
	return backend
}

type quorumInspector struct {
	servicetest.Member
	hasQuorum func() bool
}

func (q quorumInspector) GetStatus() service.Status { return service.Status{HasQuorum: q.hasQuorum()} }

func TestSaramaProducerLeavesAGatewayThatIsPartitionedFromTheCluster(t *testing.T) {
	log, pair := servicetest.NewLog(), newGatewayPair(t, service.Suspect)
	var isPartitioned atomic.Bool
	for i := range pair.members {
		backend, view := newBackendWithTopics(log), slices.Clone(pair.members)
		view[i].State = service.Alive
		hasQuorum := func() bool { return i == 1 || !isPartitioned.Load() }
		backend.Inspector = quorumInspector{servicetest.Member{Members: view}, hasQuorum}
		backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
			if hasQuorum() {
				log.Append(request, deadline, callback)
			} else {
				callback(event.Receipt{}, problem.NoQuorum)
			}
		})
		pair.startServer(t, i, backend)
	}
	// Without idempotence, sarama reloads metadata after any error.
	options := sarama.NewConfig()
	options.Producer.Idempotent, options.Producer.RequiredAcks, options.Producer.Return.Successes, options.Net.MaxOpenRequests = true, sarama.WaitForAll, true, 1
	producer, err := sarama.NewSyncProducer([]string{pair.members[0].KafkaAddress}, options)
	requireNoError(t, err)
	defer producer.Close()
	for _, value := range []string{"before", "after"} {
		_, _, err = producer.SendMessage(&sarama.ProducerMessage{Topic: event.WholeLogTopic, Value: sarama.StringEncoder(value)})
		requireNoError(t, err)
		isPartitioned.Store(true)
	}
	page, err := log.Read(t.Context(), service.ReadRequest{Limit: 100})
	requireNoError(t, err)
	var values []string
	for record, err := range page.Records() {
		requireNoError(t, err)
		values = append(values, string(record.Data))
	}
	if !slices.Equal(values, []string{"before", "after"}) {
		t.Fatalf("the log has %q, expected before and after", values)
	}
	if address := fetchLeaderAddress(t, pair.members[0].KafkaAddress); address != pair.members[1].KafkaAddress {
		t.Errorf("the partitioned gateway names the leader at %q, expected %s", address, pair.members[1].KafkaAddress)
	}
}

// fetchLeaderAddress returns the leader of the first partition in the metadata of the broker at address. It states no client library.
func fetchLeaderAddress(t *testing.T, address string) string {
	broker, options := sarama.NewBroker(address), sarama.NewConfig()
	options.ApiVersionsRequest = false
	requireNoError(t, broker.Open(options))
	defer broker.Close()
	response, err := broker.GetMetadata(sarama.NewMetadataRequest(options.Version, nil))
	requireNoError(t, err)
	for _, listed := range response.Brokers {
		if listed.ID() == response.Topics[0].Partitions[0].Leader {
			return listed.Addr()
		}
	}
	return ""
}

// partitionedRegistry has no leader, and has seen no topic.
type partitionedRegistry struct{ service.TopicRegistry }

func (partitionedRegistry) GetTopic(context.Context, string) (service.Topic, error) {
	return service.Topic{}, problem.NoQuorum
}

func (partitionedRegistry) ListTopics(context.Context) ([]service.Topic, error) {
	return nil, problem.NoQuorum
}

func TestSaramaGetsAllTopicsThroughASeedWithoutAQuorum(t *testing.T) {
	pair := newGatewayPair(t, service.Alive)
	seed, healthy := servicetest.NewLog().NewBackend(), newBackendWithTopics(servicetest.NewLog())
	seed.TopicRegistry, seed.Inspector = partitionedRegistry{}, servicetest.Member{Members: pair.members}
	healthy.Inspector = servicetest.Member{Status: service.Status{HasQuorum: true}, Members: pair.members[1:]}
	pair.startServer(t, 0, seed)
	pair.startServer(t, 1, healthy)
	connection, err := sarama.NewClient([]string{pair.members[0].KafkaAddress}, sarama.NewConfig())
	requireNoError(t, err)
	defer connection.Close()
	topics, err := connection.Topics()
	if slices.Sort(topics); err != nil || !slices.Equal(topics, []string{event.WholeLogTopic, "payments", "scans"}) {
		t.Errorf("got the topics %q and the error %v, expected all three", topics, err)
	}
}
