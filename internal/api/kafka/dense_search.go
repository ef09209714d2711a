package kafkaapi

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// In a topic with dense offsets, Kafka clients see each record's event.DenseOffset. Streams, searches by time and cursors
// still use the log's offsets, and the requests convert at their edges.

// partitionOffset is a log offset in a partition.
type partitionOffset struct {
	service.TopicPartition
	offset event.Offset
}

// denseCache has facts that never change. It is safe for concurrent use.
type denseCache struct {
	// children has those of the node that ends at each key. A search that was interrupted therefore continues.
	children *lru.Cache[partitionOffset, []event.DenseLink]
	// starts has the dense offset at each key, which is a start of the log after the topic's.
	starts *lru.Cache[partitionOffset, event.DenseOffset]
}

func newDenseCache() (cache denseCache) {
	cache.children, _ = lru.New[partitionOffset, []event.DenseLink](maxCachedDenseNodes) // The sizes are positive.
	cache.starts, _ = lru.New[partitionOffset, event.DenseOffset](maxPartitionsPerConnection)
	return cache
}

// findStart returns the partition's earliest offset in a log that starts at logStart.
func (c denseCache) findStart(selected partition, logStart event.Offset) (_ event.DenseOffset, isKnown bool) {
	if logStart <= selected.topic.FirstOffset {
		return 0, true
	}
	return c.starts.Get(partitionOffset{selected.getName(), logStart})
}

func (p partition) getName() service.TopicPartition {
	return service.TopicPartition{Topic: p.topic.Name, Index: p.index}
}

// denseSearcher converts the offsets of one partition.
type denseSearcher struct {
	server    *server
	partition partition
	service.DenseForest
}

// denseSearch is one partition's part of a request. Either search succeeds, or fail is called.
type denseSearch struct {
	partition partition
	search    func(context.Context, denseSearcher) error
	fail      func(error)
}

// runDenseSearches runs searches concurrently, on the log with every append that was acknowledged before the call.
func (s *server) runDenseSearches(ctx context.Context, searches []denseSearch) {
	if len(searches) == 0 {
		return
	}
	forests, err := s.Backend.FindDenseForests(ctx, mapSlice(searches, func(current denseSearch) service.TopicPartition { return current.partition.getName() }))
	errs := slices.Repeat([]error{err}, len(searches))
	// In a fixed order, a slow archive would make the same partitions of each request miss its deadline.
	callConcurrently(rand.Perm(len(searches)), func(i int) {
		switch selected := searches[i].partition; {
		case err != nil:
		case !forests[i].IsDense || forests[i].Generation != selected.topic.Generation:
			errs[i] = fmt.Errorf("topic %q was deleted: %w", selected.topic.Name, kerr.UnknownTopicOrPartition)
		default:
			errs[i] = searches[i].search(ctx, denseSearcher{s, selected, forests[i]})
		}
	})
	for i, err := range errs {
		if err != nil {
			searches[i].fail(err)
		}
	}
}

// newDenseConversion returns the search that replaces the log offset in *offset with findDenseOffset.
func newDenseConversion(selected partition, offset *int64, fail func(error)) denseSearch {
	return denseSearch{selected, func(ctx context.Context, searcher denseSearcher) error {
		dense, err := searcher.findDenseOffset(ctx, event.Offset(*offset))
		*offset = int64(dense)
		return err
	}, func(err error) {
		*offset = -1
		fail(err)
	}}
}

// newDenseBoundSearch returns the search that sets *offset to the partition's offset for earliestTimestamp or latestTimestamp.
func newDenseBoundSearch(selected partition, timestamp int64, offset *int64, fail func(error)) denseSearch {
	return denseSearch{selected, func(ctx context.Context, searcher denseSearcher) (err error) {
		bound := searcher.getEnd()
		if timestamp == earliestTimestamp {
			bound, err = searcher.findStart(ctx)
		}
		if err == nil {
			*offset = int64(bound)
		}
		return err
	}, fail}
}

func (d denseSearcher) getEnd() event.DenseOffset { return d.Roots.GetLast().End }

// findStart returns the partition's earliest offset.
func (d denseSearcher) findStart(ctx context.Context) (event.DenseOffset, error) {
	if start, isKnown := d.server.denseCache.findStart(d.partition, d.LogStart); isKnown {
		return start, nil
	}
	start, err := d.findDenseOffset(ctx, d.LogStart)
	if err == nil {
		d.server.denseCache.starts.Add(partitionOffset{d.partition.getName(), d.LogStart}, start)
	}
	return start, err
}

// findDenseOffset returns that of the first record at or after offset, or the end. If that record is trimmed, the result may
// be too low. It is then below the partition's earliest offset, as the exact one is.
func (d denseSearcher) findDenseOffset(ctx context.Context, offset event.Offset) (event.DenseOffset, error) {
	if offset <= d.partition.topic.FirstOffset {
		return 0, nil
	}
	node, preceding, err := d.findNode(ctx, func(link event.DenseLink) bool { return link.EndOffset > offset })
	if node.Runs == nil {
		return preceding.End, err
	}
	dense, _ := node.FindDenseOffset(offset)
	return dense, nil
}

// findLogOffset returns that of the record with a dense offset, or the offset after the last record.
// If that record isTrimmed, the result is some offset that is not after it.
func (d denseSearcher) findLogOffset(ctx context.Context, dense event.DenseOffset) (_ event.Offset, isTrimmed bool, _ error) {
	if dense > d.getEnd() {
		return 0, false, fmt.Errorf("the offset is %d, and the partition ends at %d: %w", int64(dense), d.getEnd(), kerr.OffsetOutOfRange)
	}
	node, preceding, err := d.findNode(ctx, func(link event.DenseLink) bool { return link.End > dense })
	if node.Runs == nil {
		return max(preceding.EndOffset, d.partition.topic.GetFirstOffset(d.partition.index)), dense < d.getEnd(), err
	}
	return node.FindOffset(dense), false, nil
}

// findNode returns the first node for whose link isReached holds, which it then does for all later ones. The node has no runs if
// there is none, or if it is trimmed. preceding is then the last node, or one for which isReached does not hold.
func (d denseSearcher) findNode(ctx context.Context, isReached func(event.DenseLink) bool) (_ event.DenseNode, preceding event.DenseLink, _ error) {
	// candidate is the lowest link so far for which isReached holds. node is its node, if that has been read.
	var candidate event.DenseLink
	var node event.DenseNode
	for links := d.Roots.Links; ; {
		index := slices.IndexFunc(links, isReached)
		if index < 0 && len(links) > 0 {
			preceding = links[len(links)-1]
		} else if index > 0 {
			preceding = links[index-1]
		}
		if index < 0 {
			break
		}
		if candidate, node = links[index], (event.DenseNode{}); candidate.EndOffset <= d.LogStart {
			return node, preceding, nil
		}
		var isCached bool
		if links, isCached = d.server.denseCache.children.Get(partitionOffset{d.partition.getName(), candidate.EndOffset}); !isCached {
			var err error
			if node, err = d.readNode(ctx, candidate); err != nil {
				return event.DenseNode{}, preceding, err
			}
			links = node.Children
		}
	}
	if candidate.End == 0 || node.Runs != nil {
		return node, preceding, nil
	}
	node, err := d.readNode(ctx, candidate)
	return node, preceding, err
}

func (d denseSearcher) readNode(ctx context.Context, link event.DenseLink) (node event.DenseNode, err error) {
	var exists bool
	err = d.server.inspectBatch(ctx, link.EndOffset-1, func(batch event.Batch) (err error) {
		node, exists, err = batch.FindDenseNode(d.partition.topic.Name, d.partition.index)
		return err
	})
	if err == nil && (!exists || node.GetLink() != link) {
		err = fmt.Errorf("%w: the record at offset %d does not have dense offset %d in partition %d of topic %q",
			event.ErrCorruptBatch, link.EndOffset-1, link.End-1, d.partition.index, d.partition.topic.Name)
	}
	if err != nil {
		return event.DenseNode{}, err
	}
	if len(node.Children) > 0 {
		d.server.denseCache.children.Add(partitionOffset{d.partition.getName(), link.EndOffset}, node.Children)
	}
	return node, nil
}

// inspectBatch calls inspect with the batch of the committed event at offset. Its caller may hold ClientMemory, and need not be permitted to read.
func (s *server) inspectBatch(ctx context.Context, offset event.Offset, inspect func(event.Batch) error) error {
	ctx, read, stop := s.startScan(auth.WithoutGrant(ctx), s.comparisonMemory)
	defer stop()
	page, err := read(ctx, service.ReadRequest{From: offset, Limit: 1, Consistency: service.ConsistencyFollower, MinEndOffset: offset + 1})
	if err != nil {
		return err
	}
	index := slices.IndexFunc(page.Batches, func(batch event.Batch) bool { return batch.EndOffset() > offset })
	if index < 0 {
		return fmt.Errorf("the page from offset %d lacks that event", offset)
	}
	return inspect(page.Batches[index])
}

// getHistoryPosition returns the log offset with which service.HistoryGuard judges a client's offset. For a dense one that is a lower
// bound, which suffices: a restore offset is 0, or from a release without dense offsets, and so not after the topic's start.
func getHistoryPosition(topic service.Topic, clientOffset int64) event.Offset {
	if topic.HasDenseOffsets && clientOffset > 0 {
		return topic.FirstOffset + event.Offset(clientOffset)
	}
	return event.Offset(clientOffset)
}
