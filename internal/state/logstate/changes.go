package logstate

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// ChangeQuery selects the entries that were written after a batch. It does not report deletions.
type ChangeQuery struct {
	// Prefix is one of the key prefixes.
	Prefix     string
	AfterIndex event.Index
	// MaxAge lets the leader omit what committed up to that long before the call, which saves a heartbeat round.
	MaxAge time.Duration
}

func (q ChangeQuery) encode(encoder *wire.Encoder) {
	encoder.PutString(q.Prefix)
	encoder.PutUvarint(uint64(q.AfterIndex))
	encoder.PutUvarint(uint64(q.MaxAge))
}

func decodeChangeQuery(decoder *wire.Decoder) ChangeQuery {
	query := ChangeQuery{Prefix: decoder.ReadString(), AfterIndex: event.Index(decoder.ReadUvarint()), MaxAge: time.Duration(decoder.ReadUvarint())}
	if !slices.Contains(namespaces[:], query.Prefix) {
		decoder.Failf("unknown key prefix %.64q", query.Prefix)
	}
	return query
}

// ListChanges returns the entries of query, and the AfterIndex of the next one.
func (c *Client) ListChanges(ctx context.Context, query ChangeQuery) ([]service.StateEntry, event.Index, error) {
	request := wire.Encoder{Buffer: []byte{operationListChanges}}
	query.encode(&request)
	reply, err := c.uplink.CallState(ctx, request.Buffer)
	if err != nil {
		return nil, 0, err
	}
	decoder := wire.NewDecoder(reply)
	index, entries := event.Index(decoder.ReadUvarint()), decodeEntries(decoder)
	return entries, index, decoder.Finish()
}

func (s Server) serveChanges(ctx context.Context, query ChangeQuery) ([]byte, error) {
	commit, err := s.Replica.recentCommit.confirmCommit(ctx, s.Confirmer, query.MaxAge)
	if err != nil {
		return nil, err
	}
	return s.encodeAtCommit(ctx, commit, func(machine *Machine) []byte {
		var entries []service.StateEntry
		if machine.writeIndexes[findNamespace(query.Prefix)] > query.AfterIndex {
			for key, entry := range machine.entries {
				if entry.Version > query.AfterIndex && findNamespace(key) == findNamespace(query.Prefix) {
					entries = append(entries, entry)
				}
			}
		}
		var reply wire.Encoder
		reply.PutUvarint(uint64(machine.LogPosition().Index))
		encodeEntries(&reply, entries)
		return reply.Buffer
	})
}

// recentCommit holds the result of the latest confirmation. It is safe for concurrent use.
type recentCommit struct {
	mutex sync.Mutex
	// logPosition covers everything that committed before startTime.
	logPosition event.LogPosition
	startTime   time.Time
}

func (r *recentCommit) confirmCommit(ctx context.Context, confirmer service.CommitConfirmer, maxAge time.Duration) (event.LogPosition, error) {
	r.mutex.Lock()
	logPosition, startTime, now := r.logPosition, r.startTime, time.Now()
	r.mutex.Unlock()
	// The wall clock covers a suspension of the machine, and the monotonic clock a step of the wall clock.
	if now.Sub(startTime) < maxAge && now.Round(0).Sub(startTime) < maxAge {
		return logPosition, nil
	}
	logPosition, err := confirmer.ConfirmCommit(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && now.After(r.startTime) {
		r.logPosition, r.startTime = logPosition, now
	}
	return logPosition, err
}
