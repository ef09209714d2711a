package servicetest

import (
	"context"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// FindPartitionEnds implements service.PartitionEndFinder. Unlike a voter, it decodes the events.
func (l *Log) FindPartitionEnds(ctx context.Context, topics []string) (results []service.TopicEnds, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	logEnd := l.logPosition.EndOffset
	for _, name := range topics {
		if name == event.WholeLogTopic {
			results = append(results, service.TopicEnds{LogEnd: logEnd, CountedFrom: logEnd})
			continue
		}
		entry, err := l.topics.GetEntry(ctx, logstate.TopicPrefix+name)
		if err != nil {
			return nil, err
		}
		registered, err := logstate.DecodeTopic(entry)
		if err != nil {
			return nil, err
		}
		ends := l.topicEnds[name]
		if ends.Partitions == nil {
			ends.Partitions = make([]service.PartitionEnd, registered.PartitionCount)
		}
		ends.CountedFrom = min(l.CountedFrom, logEnd)
		scan := event.Scan{Batches: l.batches, From: max(ends.LogEnd, ends.CountedFrom), End: logEnd, Filter: event.Filter{Topic: name}}
		for view, err := range scan.IterateViews() {
			if err != nil {
				return nil, err
			}
			current := &ends.Partitions[view.GetPartition(registered.PartitionCount)]
			current.EventCount, current.EndOffset = current.EventCount+1, view.Offset+1
		}
		ends.LogEnd = logEnd
		l.topicEnds[name] = ends
		ends.Partitions = slices.Clone(ends.Partitions)
		results = append(results, ends)
	}
	return results, nil
}
