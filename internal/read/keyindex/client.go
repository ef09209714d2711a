package keyindex

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/read/feed"
)

// Client sends a member's requests about the key index. On voters and gateways it is the
// service.KeyIndex. It is safe for concurrent use.
type Client struct {
	layout
	log    *feed.Log
	caller *feed.Caller
	// lastSource, unless nil, is the follower that last answered a lookup. Others may have no index.
	lastSource atomic.Pointer[service.Endpoint]
}

// NewClient returns a Client that uses the members which log knows.
func NewClient(log *feed.Log) *Client { return newClient(log, getDefaultLayout()) }

func newClient(log *feed.Log, runLayout layout) *Client {
	return &Client{layout: runLayout, log: log, caller: log.NewCaller(transport.ChannelKeyIndex)}
}

// FindCandidates implements service.KeyIndex.
func (c *Client) FindCandidates(ctx context.Context, key []byte, from event.Offset, limit int) (service.Candidates, error) {
	return findCandidates(c.log.LogPosition(), key, from, limit, func(request lookupRequest) result { return c.askFollowers(ctx, request) }), nil
}

// findCandidates converts the result of search for the log that ends at log position.
func findCandidates(logPosition event.LogPosition, key []byte, from event.Offset, limit int, search func(lookupRequest) result) service.Candidates {
	// Events with an empty key are not indexed.
	if len(key) == 0 || from >= logPosition.EndOffset {
		return service.Candidates{End: from}
	}
	found := search(newLookupRequest(logPosition, entry{hashKey(key), from}, limit))
	candidates := service.Candidates{End: found.end}
	for _, offset := range found.offsets {
		candidates.Spans = append(candidates.Spans, service.OffsetSpan{From: offset, End: offset + 1})
	}
	return candidates
}

// askFollowers returns a result that ends at the start of request if no follower covers that offset.
func (c *Client) askFollowers(ctx context.Context, request lookupRequest) result {
	// A scan asks before each page, and must not wait for a paused follower each time.
	followers := slices.DeleteFunc(c.caller.RankMembers(service.RoleFollower), c.caller.HasFailed)
	if lastSource := c.lastSource.Load(); lastSource != nil {
		followers = rotateToFront(followers, *lastSource)
	}
	call := feed.Call{Members: followers, HedgeDelay: followerHedgeDelay, Timeout: lookupTimeout, Kind: kindLookup, Parts: [][]byte{request.encode()}}
	found, replyCount := result{end: request.start.offset}, 0
	_ = c.caller.CallInTurn(ctx, call, func(source service.Endpoint, reply transport.Frame) error { // After any failure the caller scans.
		payload, replyError := decodeReply(reply)
		decoded, err := decodeResult(request.query, payload)
		if err = cmp.Or(replyError, err); err == nil {
			found = decoded
			c.lastSource.Store(&source)
		} else if replyCount++; replyCount == maxLookupSources {
			return nil
		}
		return err
	})
	return found
}

func rotateToFront(members []service.Endpoint, first service.Endpoint) []service.Endpoint {
	index := max(slices.Index(members, first), 0)
	return slices.Concat(members[index:], members[:index])
}

// decodePages returns errMissing for damaged pages too.
func (c *Client) decodePages(span pageSpan, reply transport.Frame) ([]byte, error) {
	pages, err := decodeReply(reply)
	if err == nil && c.verifyPages(span, pages) != nil {
		return nil, errMissing
	}
	return pages, err
}

// newFollowerReader returns a reader of other followers' disks for one goroutine. It first asks the follower that answered last.
func (c *Client) newFollowerReader(ctx context.Context) pageReader {
	followers := c.caller.RankMembers(service.RoleFollower)
	return func(span pageSpan) (pages []byte, err error) {
		call := feed.Call{Members: followers, HedgeDelay: followerHedgeDelay, Timeout: transferTimeout, Kind: kindRead, Parts: [][]byte{span.encode()}}
		err = c.caller.CallInTurn(ctx, call, func(source service.Endpoint, reply transport.Frame) (err error) {
			if pages, err = c.decodePages(span, reply); err == nil {
				followers = rotateToFront(followers, source)
			}
			return err
		})
		return pages, err
	}
}

// readArchivedPages reads the archive through a voter. If isExpected, it returns errMissing or errNoArchive
// only with a majority of the voters, because one of them may have a wrong --archive.
func (c *Client) readArchivedPages(ctx context.Context, span pageSpan, isExpected bool) (pages []byte, err error) {
	call := feed.Call{Members: c.caller.RankMembers(service.RoleVoter), HedgeDelay: archiveHedgeDelay, Timeout: transferTimeout, Kind: kindRead, Parts: [][]byte{span.encode()}}
	var absence error
	absenceCount := 0
	err = c.caller.CallInTurn(ctx, call, func(_ service.Endpoint, reply transport.Frame) (err error) {
		if pages, err = c.decodePages(span, reply); !errors.Is(err, errMissing) && !errors.Is(err, errNoArchive) {
			return err
		}
		if absenceCount++; isExpected && 2*absenceCount <= len(call.Members) {
			return errors.New("it lacks the pages, and no majority of the voters confirms that")
		}
		absence = err
		return nil
	})
	return pages, cmp.Or(absence, err)
}

func (c *Client) uploadChunk(ctx context.Context, span pageSpan, pages []byte) error {
	call := feed.Call{
		Members: c.caller.RankMembers(service.RoleVoter), HedgeDelay: transferTimeout, Timeout: uploadTimeout, Kind: kindWrite, Parts: [][]byte{span.encode(), pages},
	}
	return c.caller.CallInTurn(ctx, call, func(_ service.Endpoint, reply transport.Frame) error {
		_, err := decodeReply(reply)
		return err
	})
}
