package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// errArchiveFailed means that an archive read ended with an error of its own, and not by the reader's deadline.
var errArchiveFailed = errors.New("a read of the archive failed; see `quorlog status`")

// keepArchiveFailure returns err, and includes errArchiveFailed if the earlier error previous has it.
// A timeout states no cause, so it keeps all of previous, which may name a damaged object.
func keepArchiveFailure(previous, err error) error {
	if !errors.Is(previous, errArchiveFailed) || errors.Is(err, errArchiveFailed) {
		return err
	}
	if !errors.Is(err, context.DeadlineExceeded) {
		previous = errArchiveFailed
	}
	return fmt.Errorf("%w; %w", previous, err)
}

// Archive is implemented by a Store whose oldest batches are in an archive. Archive reads take
// none of the Store's slots, so an outage of the archive delays no read of the disk.
type Archive interface {
	// IsArchived reports, without I/O, whether the batch at position has left the disk.
	IsArchived(position feedplan.Position) bool
	// ReadArchive returns a non-empty prefix of what query selects.
	ReadArchive(ctx context.Context, query feedplan.Query) ([]event.Batch, error)
}

// findArchive returns nil unless the batch at position is archived.
func (l *Log) findArchive(position feedplan.Position) Archive {
	if archive, hasArchive := l.config.Store.(Archive); hasArchive && archive.IsArchived(position) {
		return archive
	}
	return nil
}

// IsArchived reports whether the event at offset has left this member's disk for the archive.
func (l *Log) IsArchived(offset event.Offset) bool {
	return l.findArchive(feedplan.AtOffset(offset)) != nil
}

// readArchive asks other members after a failure: a follower may have cached the batches, and
// another voter may still store them or reach the archive.
func (l *Log) readArchive(ctx context.Context, archive Archive, request fetchRequest) ([]event.Batch, error) {
	batches, archiveError := archive.ReadArchive(ctx, request.Query)
	if archiveError == nil {
		return batches, nil
	}
	if ctx.Err() == nil {
		archiveError = fmt.Errorf("%w: %w", errArchiveFailed, archiveError)
	}
	if batches, err := l.readRemote(ctx, request); err == nil {
		return batches, nil
	}
	return nil, archiveError
}

// readArchiveForPeer returns nil on failure. An archive is often slower than the timeout of a hedge,
// so without the kindPending frames the receiver would make every voter repeat the read.
func (l *Log) readArchiveForPeer(conn *transport.Conn, archive Archive, query feedplan.Query) []event.Batch {
	result := make(chan []event.Batch, 1)
	go func() {
		batches, _ := archive.ReadArchive(conn.Context(), query) // The archive's owner reports its failures.
		result <- batches
	}()
	for {
		select {
		case batches := <-result:
			if batches == nil {
				_ = conn.Send(kindArchiveFailure) // The caller's reply fails as well.
			} else if conn.Version() > wire.Version3 {
				_ = conn.Queue(kindArchiveRead) // The same holds here.
			}
			return batches
		case <-time.After(feedplan.PendingInterval):
			if conn.Send(kindPending) != nil {
				return nil
			}
		}
	}
}

// archiveAffinity sends the requests of a replay from the archive to one voter. Each voter reads ahead for the requests that it gets,
// so in rotation all of them would read every byte. It is safe for concurrent use.
type archiveAffinity struct {
	// sourceNames has the reader's offset, without its last affinityBits, as its keys.
	sourceNames *lru.Cache[event.Offset, string]
}

func newArchiveAffinity() archiveAffinity {
	sourceNames, _ := lru.New[event.Offset, string](maxAffinityCount) // New fails only for a size below 1.
	return archiveAffinity{sourceNames}
}

// observeReply keeps the first source, until a reply comes from a disk or that source has failed.
func (a archiveAffinity) observeReply(request fetchRequest, result exchange) {
	switch key := request.readerOffset >> affinityBits; {
	case request.priority != feedplan.PriorityReplay:
	case result.isFromArchive && !result.source.IsLeader:
		a.sourceNames.ContainsOrAdd(key, result.source.Name)
		a.sourceNames.ContainsOrAdd(key+1, result.source.Name)
	default:
		a.sourceNames.Remove(key)
	}
}

// preferSource moves the source of request's replay to the front.
func (a archiveAffinity) preferSource(request fetchRequest, sources []feedplan.Source, hasFailed func(name string) bool) {
	key := request.readerOffset >> affinityBits
	name, exists := a.sourceNames.Get(key)
	if !exists || request.priority != feedplan.PriorityReplay {
		return
	}
	index := slices.IndexFunc(sources, func(source feedplan.Source) bool { return source.Name == name && !source.IsLeader })
	if index < 0 || hasFailed(name) {
		a.sourceNames.Remove(key)
		return
	}
	preferred := sources[index]
	copy(sources[1:], sources[:index])
	sources[0] = preferred
}
