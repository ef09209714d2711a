package servicetest

import (
	"context"
	"sort"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// denseView implements numbering.View for a Log whose mutex is held.
type denseView struct{ *Log }

func (denseView) HasDenseTopics() bool { return true }

func (v denseView) FindDenseTopic(name string) (_ logstate.DenseTopic, isDense bool) {
	entry, err := v.topics.GetEntry(context.Background(), logstate.TopicPrefix+name)
	if err != nil {
		return logstate.DenseTopic{}, false
	}
	return logstate.DecodeDenseTopic(entry)
}

// CloneDenseRoots, unlike a voter, reads the batches that it has not seen for the partition.
func (v denseView) CloneDenseRoots(topic string, index event.Partition) event.DenseRoots {
	entry, _ := v.topics.GetEntry(context.Background(), logstate.TopicPrefix+topic) // A missing topic has no nodes.
	registered, _ := logstate.DecodeTopic(entry)
	key := denseKey{registered, index}
	known := v.denseRoots[key]
	for ; known.batchCount < len(v.batches); known.batchCount++ {
		if batch := v.batches[known.batchCount]; batch.FirstOffset() >= registered.FirstOffset {
			if node, exists, _ := batch.FindDenseNode(topic, index); exists {
				known.roots.AddNode(node)
			}
		}
	}
	v.denseRoots[key] = known
	return known.roots.Clone()
}

type denseKey struct {
	topic service.Topic
	index event.Partition
}

// denseRoots are those of the log's first batchCount batches.
type denseRoots struct {
	roots      event.DenseRoots
	batchCount int
}

// FindDenseForests implements service.DenseOffsetFinder.
func (l *Log) FindDenseForests(_ context.Context, partitions []service.TopicPartition) (forests []service.DenseForest, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, partition := range partitions {
		topic, isDense := denseView{l}.FindDenseTopic(partition.Topic)
		forests = append(forests, service.DenseForest{
			IsDense: isDense, Generation: topic.Generation, LogEnd: l.logPosition.EndOffset, Roots: denseView{l}.CloneDenseRoots(partition.Topic, partition.Index),
		})
	}
	return forests, nil
}

// AnswerRecentQueries implements service.DenseOffsetFinder. Only the last recentBatchCount batches count as recent.
func (l *Log) AnswerRecentQueries(_ context.Context, queries []*service.DenseQuery) error {
	const recentBatchCount = 8
	l.mutex.Lock()
	defer l.mutex.Unlock()
	recent := l.batches[max(len(l.batches)-recentBatchCount, 0):]
	for i, query := range queries {
		if query.Offset >= recent[0].FirstOffset() {
			batch := recent[sort.Search(len(recent), func(j int) bool { return recent[j].EndOffset() > query.Offset })]
			if _, err := service.AnswerDenseQueries(queries[i:i+1], batch); err != nil {
				return err
			}
		}
	}
	return nil
}
