package member

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
)

// Joining.
const (
	// clusterIDSurveyTimeout is how long a member without a cluster ID asks --join for theirs, before it exits.
	clusterIDSurveyTimeout = 2 * time.Second
	// seedGracePeriod is how long the other seeds may take once the first has answered.
	seedGracePeriod = 500 * time.Millisecond
	// gatewayLookupInterval paces the lookups when hundreds of members start together.
	gatewayLookupInterval = 200 * time.Millisecond
	// prefetchRetryInterval limits the lookups of a name that does not resolve.
	prefetchRetryInterval = 5 * time.Second
)

var (
	// surveyBackoff starts low, because members often start together with their seeds.
	surveyBackoff = backoff.Policy{Min: 20 * time.Millisecond, Max: 500 * time.Millisecond}
	// searchBackoff is slower, because all members lose their leader together.
	searchBackoff = backoff.Policy{Min: 2 * time.Second, Max: 8 * time.Second}
)

// Reports about other members.
const (
	// electionLogTimeout outlasts a pause that the voters tolerate.
	electionLogTimeout = 1500 * time.Millisecond
	// replicaStatusTimeout keeps a silent member from delaying the dashboard's refresh.
	replicaStatusTimeout = 800 * time.Millisecond
	// sampledGatewayCount gives the dashboard about 1,900 waits a second at peak load, which suffices for a p99.
	sampledGatewayCount = 16
	// maxListedPeers bounds the names in one warning.
	maxListedPeers = 5
)

// addressStoreInterval is how often a voter checks whether the voters' IP addresses differ from those in its data directory.
const addressStoreInterval = 500 * time.Millisecond

// listenLookupTimeout is how long a member with a stored listen address waits for the name server.
const listenLookupTimeout = 3 * time.Second

// loopbackLookupTimeout bounds a lookup that only selects how the heap is prepared.
const loopbackLookupTimeout = time.Second

// seedUpdateInterval bounds how long a voter at a new address stays unknown to gossip.
const seedUpdateInterval = 250 * time.Millisecond

// Draining.
const (
	// DefaultDrainTimeout exceeds the 6 s in which a default HAProxy takes a server out, and is below the 10 s after which Docker kills it.
	DefaultDrainTimeout = 8 * time.Second
	// maxProbeInterval is the longest interval of a load balancer's checks.
	maxProbeInterval   = time.Minute
	drainCheckInterval = 20 * time.Millisecond
)

// quotaMemoryDivisor gives the memory of the appends that wait for their quota from that of the unacknowledged ones.
const quotaMemoryDivisor = 2
