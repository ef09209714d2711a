// Package kafkaload runs franz-go producers and consumers against a cluster, and checks what they
// saw against the log as the native client reads it.
package kafkaload

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

const (
	producerCount     = 12
	consumerCount     = 2
	groupCount        = 4
	consumersPerGroup = 2
	partitionedTopic  = "kafka-load"
	partitionCount    = service.DefaultPartitionCount
	pollInterval      = 10 * time.Millisecond
	// requestTimeout replaces franz-go's 10 s, for which it would wait for a paused member.
	requestTimeout = 2 * time.Second
)

// topics are those that the producers, the consumers and the groups alternate between.
var topics = []string{event.WholeLogTopic, partitionedTopic}

// Config holds the parameters of a Load.
type Config struct {
	// Seeds are Kafka addresses of members.
	Seeds       []string
	Credentials credentials.ClientSource
	// Reference reads the log through the native protocol.
	Reference *client.Client
}

// Load is a running set of clients.
type Load struct {
	config Config
	// ctx ends at the first violation, which is its cause.
	ctx              context.Context
	fail             context.CancelCauseFunc
	goroutines       sync.WaitGroup
	clients          []*kgo.Client
	startOffset      int64
	series           []*series
	stoppedProducers []chan struct{}
	traces           []*readTrace
	hasStoppedLoad   atomic.Bool
	// addressByAPI maps a kmsg.Key to the address that most recently got such a request.
	addressByAPI sync.Map
}

// Start returns a Load that must be closed. The consumers start at the end of the log.
func Start(ctx context.Context, config Config) (*Load, error) {
	l := &Load{config: config}
	l.ctx, l.fail = context.WithCancelCause(ctx)
	page, err := config.Reference.Read(ctx, client.ReadRequest{Limit: 1, Consistency: client.ConsistencyLeader})
	l.startOffset = int64(page.EndOffset)
	for index := range producerCount {
		err = cmp.Or(err, l.startProducer(index))
	}
	for index := range consumerCount {
		err = cmp.Or(err, l.startConsumer(l.addTrace(fmt.Sprint("consumer-", index), topics[index%len(topics)])))
	}
	for index := range groupCount {
		// A group of an earlier Load would resume before startOffset.
		shared := l.addTrace(fmt.Sprint("group-", index, "-from-", l.startOffset), topics[index%len(topics)])
		for consumerIndex := range consumersPerGroup {
			err = cmp.Or(err, l.startGroupConsumer(shared, consumerIndex))
		}
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// addClient returns a client that Close closes.
func (l *Load) addClient(clientID string, options ...kgo.Opt) (*kgo.Client, error) {
	created, err := l.config.newClient(l.ctx, clientID, append(options, kgo.WithHooks(requestHook{&l.addressByAPI}))...)
	if err == nil {
		l.clients = append(l.clients, created)
	}
	return created, err
}

func (c Config) newClient(ctx context.Context, clientID string, options ...kgo.Opt) (*kgo.Client, error) {
	options = append(options, kgo.SeedBrokers(c.Seeds...), kgo.ClientID(clientID), kgo.WithContext(ctx), kgo.AllowAutoTopicCreation(),
		kgo.RequestTimeoutOverhead(requestTimeout), kgo.DialTimeout(requestTimeout), kgo.MetadataMinAge(250*time.Millisecond), kgo.FetchMaxWait(500*time.Millisecond))
	secrets, err := credentials.LoadClient(c.Credentials)
	if err != nil {
		return nil, err
	}
	if secrets != nil {
		tlsConfig, token := secrets.PrepareDial()
		options = append(options, kgo.DialTLSConfig(tlsConfig), kgo.SASL(plain.Auth{User: clientID, Pass: token}.AsMechanism()))
	}
	return kgo.NewClient(options...)
}

// WaitForProgress waits until every producer has an acknowledgement of all that it sent before the
// call, and every consumer and group has read and committed those events.
func (l *Load) WaitForProgress(ctx context.Context) error {
	sentCounts := make([]int, len(l.series))
	for i, current := range l.series {
		sentCounts[i] = max(int(current.sentCount.Load()), 1)
	}
	for i, current := range l.series {
		if err := l.waitUntil(ctx, current.key, func() bool { return len(current.listAcknowledgements()) >= sentCounts[i] }); err != nil {
			return err
		}
		for _, trace := range l.traces {
			if err := l.waitUntil(ctx, trace.name, func() bool {
				return !trace.coversTopic(current.topic) || trace.getCommittedCount(current.key) >= sentCounts[i]
			}); err != nil {
				return err
			}
		}
	}
	return context.Cause(l.ctx)
}

func (l *Load) waitUntil(ctx context.Context, clientName string, isMet func() bool) error {
	for !isMet() {
		if err := context.Cause(l.ctx); err != nil {
			return err
		}
		if !notify.Sleep(ctx, pollInterval) {
			return fmt.Errorf("the Kafka client %s made no progress: %w", clientName, context.Cause(ctx))
		}
	}
	return nil
}

// Finish stops the producers, waits for the consumers, and returns the first violation.
func (l *Load) Finish(ctx context.Context) (Result, error) {
	l.hasStoppedLoad.Store(true)
	for _, stopped := range l.stoppedProducers {
		notify.Wait(ctx, stopped)
	}
	if err := l.WaitForProgress(ctx); err != nil {
		return Result{}, err
	}
	l.Close()
	return l.checkLog(ctx)
}

// Close stops all clients. It is idempotent.
func (l *Load) Close() {
	l.fail(nil)
	l.goroutines.Wait()
	for _, current := range l.clients {
		current.CloseAllowingRebalance()
	}
	l.clients = nil
}
