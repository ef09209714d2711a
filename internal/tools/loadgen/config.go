package loadgen

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// Payload selects the content of events.
type Payload string

// The payloads.
const (
	PayloadJSON   Payload = "json"
	PayloadRandom Payload = "random"
)

// Protocol selects how producers send appends. Readers always use the native protocol.
type Protocol string

// The protocols.
const (
	ProtocolNative Protocol = "native"
	// ProtocolHTTP has one request in flight on each connection.
	ProtocolHTTP Protocol = "http"
	// ProtocolClient gives each producer a Go client with default settings. The other two use the generator's
	// own connections, which are cheaper and record every attempt, but have their own timeouts and choice of servers.
	ProtocolClient Protocol = "client"
)

// ConditionalTopic is the topic of Config.ConditionalPercent.
const ConditionalTopic = "bench-versioned"

// NoReaders is the value of Config.Readers that starts no tailing reader.
const NoReaders = -1

// Config describes one run. Servers and Rate are required.
type Config struct {
	// Servers are native addresses of any members. The rest of the cluster is discovered.
	Servers []string
	// MemberHost, unless empty, restricts producers and readers to the gateways and followers that advertise it.
	// Followers then serve the read-back too.
	MemberHost string
	// Credentials need the append and read scopes, if the cluster is secure.
	Credentials credentials.ClientSource
	// ClusterID, unless zero, is the only cluster to which native connections are made. They supply the addresses of HTTP producers.
	ClusterID event.ClusterID
	// Rate is the mean number of new appends a second. Resent duplicates are additional.
	Rate int
	// SecondaryRate is the mean number of further appends a second, sent with ProtocolClient, or with
	// ProtocolNative if that is Protocol. They are verified, and are in no latency figure but Timeline.MeasureWaits.
	SecondaryRate int
	// Duration is the length of the load. With 0 it lasts until the context ends.
	Duration time.Duration
	// RampDuration, unless 0, is the time in which the arrivals rise to Rate.
	RampDuration time.Duration
	// Producers is the count of connections or of Go clients. The default is proportional to Rate, up to PeakProducers.
	Producers int
	// Readers is the total count of tailing readers. The default is one on each follower.
	Readers int
	// Payload defaults to PayloadJSON, and Protocol to ProtocolNative.
	Payload  Payload
	Protocol Protocol
	// EventBytes, unless 0, is the size of every event. The default is a mix with a mean of MeanEventBytes.
	EventBytes int
	// Topics, unless empty, are the events' topics. Earlier ones are more frequent, and "" is no topic.
	Topics []string
	// NewTopicPeriod, unless 0, starts with the first of Topics, and adds the next after each so many appends.
	NewTopicPeriod int
	// ExpectedWriter, unless empty, must be the writer of every stored event of the load.
	ExpectedWriter string
	// KeyCount, unless 0, gives each append one of the keys parcel-0, parcel-1 and so on. Lower ones are more frequent.
	KeyCount int
	// ConditionalPercent of the appends expect version 0 of a new key of ConditionalTopic, which must exist and be versioned.
	ConditionalPercent int
	// Timeout bounds the retries of one append, and every other wait for progress.
	Timeout time.Duration
	// Seed determines request IDs and contents, and defaults to a random value. Two runs on one
	// log need different seeds.
	Seed uint64
	// IsMixed adds what fault tests need to the standard workload: multi-event appends,
	// conflicting repeats, appends that are abandoned after a refusal, ordered streams, leader
	// reads, and readers that change follower.
	IsMixed bool
	// AppendsToVoters spreads the producers over the voters as well as the gateways.
	AppendsToVoters bool
	// ConnectsUnderLoad starts the load before the producers have connected, as after an outage of their network.
	ConnectsUnderLoad bool
	// SkipsRetries fails an append after one attempt, so that the cluster is offered exactly Rate.
	SkipsRetries bool
	// Progress receives the line "measuring" when the load starts, then a line each second, and the figures before the verification.
	Progress io.Writer
}

func countDefaultProducers(rate int) int {
	return max(min(rate, PeakRate)*PeakProducers/PeakRate, minDefaultProducers)
}

func (c *Config) applyDefaults() {
	c.Producers = cmp.Or(c.Producers, countDefaultProducers(c.Rate))
	c.Payload = cmp.Or(c.Payload, PayloadJSON)
	c.Protocol = cmp.Or(c.Protocol, ProtocolNative)
	c.Timeout = cmp.Or(c.Timeout, defaultTimeout)
	c.Seed = cmp.Or(c.Seed, rand.Uint64())
	if c.Progress == nil {
		c.Progress = io.Discard
	}
}

func (c *Config) validate() error {
	switch {
	case len(c.Servers) == 0:
		return fmt.Errorf("servers is empty; name at least one member")
	case c.Rate < 1 || c.Rate > maxRate:
		return fmt.Errorf("rate is %d; use 1 to %d appends a second", c.Rate, maxRate)
	case c.Duration < 0:
		return fmt.Errorf("duration is %v; use a positive duration", c.Duration)
	case c.Duration.Seconds()*float64(c.Rate) > maxAppendCount:
		return fmt.Errorf("rate %d for duration %v exceeds the limit of %d appends; lower either", c.Rate, c.Duration, maxAppendCount)
	case c.Producers < 0:
		return fmt.Errorf("producers is %d; use at least 1", c.Producers)
	case c.Payload != PayloadJSON && c.Payload != PayloadRandom:
		return fmt.Errorf("payload is %q; use %q or %q", c.Payload, PayloadJSON, PayloadRandom)
	case c.Protocol != ProtocolNative && c.Protocol != ProtocolHTTP && c.Protocol != ProtocolClient:
		return fmt.Errorf("protocol is %q; use %q, %q or %q", c.Protocol, ProtocolNative, ProtocolHTTP, ProtocolClient)
	case c.Protocol == ProtocolClient && c.SkipsRetries:
		return fmt.Errorf("protocol is %q, which always retries; use %q with --no-retry", c.Protocol, ProtocolNative)
	case c.EventBytes != 0 && (c.EventBytes < minEventBytes || c.EventBytes > event.MaxEventBytes):
		return fmt.Errorf("event size is %d; use %d to %d bytes", c.EventBytes, minEventBytes, event.MaxEventBytes)
	case c.Timeout < 0:
		return fmt.Errorf("timeout is %v; use a positive duration", c.Timeout)
	case c.KeyCount < 0 || c.KeyCount > maxKeyCount:
		return fmt.Errorf("keys is %d; use 0 to %d", c.KeyCount, maxKeyCount)
	case c.ConditionalPercent < 0 || c.ConditionalPercent > 100:
		return fmt.Errorf("conditional percent is %d; use 0 to 100", c.ConditionalPercent)
	case slices.Contains(c.Topics, event.WholeLogTopic):
		return fmt.Errorf("topics has %q, which names the whole log; use another name", event.WholeLogTopic)
	}
	for _, topic := range c.Topics {
		if err := event.ValidateTopic(topic); topic != "" && err != nil {
			return err
		}
	}
	return c.checkDescriptorLimit()
}

func (c *Config) checkDescriptorLimit() error {
	// A connection has two descriptors while it moves to its shard.
	reservedDescriptors := uint64(128 + min(c.Producers, maxConcurrentDials))
	connectionCount := uint64(c.Producers)
	if c.Protocol == ProtocolClient {
		connectionCount *= 2 // A Go client may keep a connection to a second server.
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read the file descriptor limit: %w", err)
	}
	if required := connectionCount + uint64(max(c.Readers, 0)) + reservedDescriptors; required > limit.Cur {
		return fmt.Errorf("%d producers and their readers need %d file descriptors and the limit is %d; raise it with ulimit -n, or use fewer producers or readers",
			c.Producers, required, limit.Cur)
	}
	return nil
}

// getAttemptTimeout returns the deadline that servers get for one attempt. It outlasts a
// failover, and leaves time within Timeout to retry through another member.
func (c *Config) getAttemptTimeout() time.Duration { return min(2*time.Second, c.Timeout/3) }
