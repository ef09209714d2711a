package loadgen

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// readBackSource is one stream of the read-back.
type readBackSource struct {
	pages *session
	// voters is nil if pages has only voters.
	voters *session
}

// createReadBackSources selects the members that serve the read-back. A single generator reads the voters, which shows
// that they still have the log. With one generator on each host, the voters' links would carry the log once for every
// host. Those therefore read their host's followers, or else all followers and voters.
func (g *Generator) createReadBackSources() []readBackSource {
	sources := make([]readBackSource, max(readBackStreamCount, len(g.clusterFollowers)+len(g.topology[service.RoleVoter])))
	for i := range sources {
		source := readBackSource{pages: g.newVoterSession(i)}
		source.pages.buffer = make([]byte, readBackBufferBytes)
		if len(g.clusterFollowers) > 0 {
			source.voters = g.newVoterSession(i)
			if hostFollowers := g.topology.listAddresses(service.RoleFollower, i); len(hostFollowers) > 0 {
				source.pages.addresses = slices.Concat(hostFollowers, source.voters.addresses)
			} else {
				source.pages.addresses = slices.Concat(g.clusterFollowers, g.topology.listAddresses(service.RoleVoter, 0))
				source.pages.selectAddress(i)
			}
		}
		sources[i] = source
	}
	return sources
}

func (s readBackSource) close() {
	if s.pages.close(); s.voters != nil {
		s.voters.close()
	}
}

// compareWithVoters fails unless the voters have the batch that ends at logPosition, which must have events.
// Its checksum covers all batches that are chained to it.
func (g *Generator) compareWithVoters(ctx context.Context, source readBackSource, logPosition event.LogPosition) error {
	if source.voters == nil {
		return nil
	}
	page, err := g.fetchPage(ctx, source.voters, logPosition.EndOffset-1, logPosition.EndOffset)
	if err == nil && !slices.ContainsFunc(page.Batches, func(batch event.Batch) bool { return batch.LogPosition() == logPosition }) {
		err = fmt.Errorf("%w: batch %d, which ends at offset %d", errDivergentMember, logPosition.Index, logPosition.EndOffset)
	}
	return err
}

// fetchPage makes a leader read of a non-empty prefix of the offsets [from, end).
func (g *Generator) fetchPage(ctx context.Context, source *session, from, end event.Offset) (service.Page, error) {
	read := service.ReadRequest{From: from, Limit: int(min(end-from, bulkReadLimit)), Consistency: service.ConsistencyLeader}
	// One lagging follower takes readTimeout, which would use up a short Config.Timeout.
	timeout := max(g.config.Timeout, time.Duration(len(source.addresses))*readTimeout)
	reply, err := source.retryRequest(ctx, clientproto.Request{Kind: clientproto.KindRead, Read: read}, timeout)
	if err != nil {
		return service.Page{}, fmt.Errorf("read offset %d: %w", from, err)
	}
	page := reply.Page
	if page.From != from || page.NextOffset <= from || page.NextOffset > end {
		err = fmt.Errorf("a leader read of %d events at offset %d returned offsets [%d, %d)", read.Limit, from, page.From, page.NextOffset)
	}
	return page, err
}
