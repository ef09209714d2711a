package transport

// Channel selects the protocol of a connection.
type Channel uint8

// The channels. Their values are part of the wire format.
const (
	// ChannelClient is the native client protocol.
	ChannelClient Channel = iota + 1
	// ChannelRaft carries Raft messages between voters.
	ChannelRaft
	// ChannelLeaderProbe lets a voter probe the leader's kernel.
	ChannelLeaderProbe
	// ChannelUplink carries appends, commit confirmations and leader announcements.
	ChannelUplink
	// ChannelFeed streams newly committed batches.
	ChannelFeed
	// ChannelFetch serves ranges of committed batches.
	ChannelFetch
	// ChannelMembership carries gossip's state exchanges and its observers' idle connections.
	ChannelMembership
	// ChannelRelay carries a gateway's appends to another gateway, which sends them to the leader.
	ChannelRelay
)

// ChannelTokens carries the administration of tokens and the list of revoked ones.
const ChannelTokens Channel = 32

// ChannelCheckpoint lets a voter copy another's request ID index and replicated state.
const ChannelCheckpoint Channel = 33

// ChannelKeyIndex carries lookups by key, and the files of the key index.
const ChannelKeyIndex Channel = 34

// ChannelStripe is a further TCP stream of a busy connection; see stripes.go.
const ChannelStripe Channel = 35
