package uplink

import (
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// One Client forwards about 450,000 appends a second, because its mutex covers about 2 µs of each. A large leader can take
// more from its own clients, so it divides their connections among shards. Each is a further Client with its own
// connections to the voters, and acts like one more gateway: it gets only appends. See journal/blocks.md.

// GetShardCount returns ClientConfig.ShardCount for a voter with threadCount threads.
func GetShardCount(threadCount int) int {
	if threadCount < minShardedThreadCount {
		return 1
	}
	return voterShardCount
}

// selectShard keeps the appends of one connection, which requests has, in one queue.
func (c *Client) selectShard(requests []chain.Request) *Client {
	if len(c.shards) > 0 && len(requests) > 0 {
		if index := int(requests[0].Append.ConnectionID) % (len(c.shards) + 1); index > 0 {
			return c.shards[index-1]
		}
	}
	return c
}
