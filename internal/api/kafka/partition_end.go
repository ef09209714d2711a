package kafkaapi

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// A partition's end offset follows its last record, as in Kafka, because that is what most consumers commit, and what
// applications compare their position with. The replicated state has it, unless that record precedes
// service.TopicEnds.CountedFrom. partition_end_search.go then finds it.

// partitionEnds has what a member knows about the topics that its clients use. It is safe for concurrent use.
type partitionEnds struct {
	finder  service.PartitionEndFinder
	byTopic sync.Map
}

type topicEnds struct {
	topic service.Topic
	// counted is never nil, and its LogEnd never falls.
	counted atomic.Pointer[countedEnds]
	search  endSearch
}

// countedEnds is an answer of the leader to a call that began at callTime. It is immutable.
type countedEnds struct {
	service.TopicEnds
	callTime time.Time
}

// knownEnd is what a member knows about one partition without I/O.
type knownEnd struct {
	// offset is at most the partition's end offset. It equals that in the log that ends at logEnd, unless searchEnd is positive.
	offset, logEnd event.Offset
	// searchEnd, if positive, is an offset up to which only a search can tell whether the partition has records.
	searchEnd event.Offset
}

func (p *partitionEnds) getTopicEnds(topic service.Topic) *topicEnds {
	found, exists := p.byTopic.Load(topic.Name)
	if !exists {
		added := &topicEnds{topic: topic, search: newEndSearch(topic)}
		added.counted.Store(new(countedEnds))
		found, _ = p.byTopic.LoadOrStore(topic.Name, added)
	}
	return found.(*topicEnds)
}

// topicEndsSet has the topics of one call to the leader by their names.
type topicEndsSet map[string]*topicEnds

func (s topicEndsSet) addTopic(ends *topicEnds) { s[ends.topic.Name] = ends }

// refreshEnds makes the ends of topics cover every append that was acknowledged before the call.
func (p *partitionEnds) refreshEnds(ctx context.Context, topics topicEndsSet) error {
	if len(topics) == 0 {
		return nil
	}
	names, callTime := slices.Collect(maps.Keys(topics)), time.Now()
	results, err := p.finder.FindPartitionEnds(ctx, names)
	for i, result := range results {
		counted, updated := &topics[names[i]].counted, &countedEnds{result, callTime}
		for current := counted.Load(); current.LogEnd <= updated.LogEnd && !counted.CompareAndSwap(current, updated); {
			current = counted.Load()
		}
	}
	return err
}

func (t *topicEnds) getKnownEnd(index event.Partition) knownEnd {
	counted := t.counted.Load()
	known := knownEnd{offset: max(counted.GetPartition(index).EndOffset, t.topic.FirstOffset), logEnd: counted.LogEnd}
	switch {
	case t.topic.Name == event.WholeLogTopic:
		known.offset = counted.LogEnd
	case known.offset < counted.CountedFrom:
		searchedOffset, searchedEnd := t.search.getResult(index)
		if known.offset = searchedOffset; searchedEnd < counted.CountedFrom {
			known.offset, known.searchEnd = max(searchedOffset, getMinEndOffset(t.topic, counted.CountedFrom)), counted.CountedFrom
		}
	}
	known.offset = max(known.offset, counted.GetStartOffset(index))
	return known
}

// findEndOffset returns the partition's end offset as of the last refreshEnds. After an error, the next call continues its search.
func (s *server) findEndOffset(ctx context.Context, ends *topicEnds, index event.Partition) (event.Offset, error) {
	known := ends.getKnownEnd(index)
	if known.searchEnd == 0 {
		return known.offset, nil
	}
	searchedOffset, err := s.searchEndOffset(ctx, ends, index, known.searchEnd)
	return max(searchedOffset, ends.getStartOffset(index)), err
}
