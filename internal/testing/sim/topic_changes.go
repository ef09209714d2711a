package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// A changing topic is given more partitions and deleted, while the workload appends to it. One with the next number then follows it.
const (
	changingTopicPrefix = "orders-"
	maxChosenPartitions = 4
)

// changingTopicModels has a model for each changing topic that the log has registered.
type changingTopicModels struct {
	byName          map[string]*topicModel
	deletionCount   int
	lastChangeIndex event.Index
}

// getModel returns the model of a topic that a committed batch names.
func (m *changingTopicModels) getModel(name string) *topicModel {
	if m.byName == nil {
		m.byName = map[string]*topicModel{}
	}
	if m.byName[name] == nil {
		m.byName[name] = &topicModel{}
	}
	return m.byName[name]
}

// topicModel is what the committed control records and decoded events say about a changing topic.
type topicModel struct {
	// partitionCount is 0 while the topic does not exist. version is that of its key.
	partitionCount       int
	firstOffset          event.Offset
	version, changeIndex event.Index
	isDense              bool
	eventCounts          [event.MaxPartitionCount]uint64
}

// changeTopic writes the next change, and surrounds it with appends whose topic may not exist afterwards. It also tries to create a deleted name again.
func (w *workload) changeTopic() {
	number := w.checker.changingTopics.deletionCount
	if number > 0 && w.drawChance(0.25) {
		number--
	}
	name, model := fmt.Sprint(changingTopicPrefix, number), topicModel{}
	if registered := w.checker.changingTopics.byName[name]; registered != nil {
		model = *registered
	}
	key := logstate.TopicPrefix + name
	changed := service.Topic{PartitionCount: 1 + w.random.IntN(maxChosenPartitions), HasDenseOffsets: true}
	if model.partitionCount > 0 {
		grown := service.Topic{PartitionCount: model.partitionCount}.WithPartitionCount(min(model.partitionCount+1, event.MaxPartitionCount), 0)
		changed = drawElement(w.random, grown, service.Topic{PartitionCount: 1, Generation: 1, IsDeleted: true})
	}
	w.sendStateWrite(func(record *event.ControlRecord) outcomeCallback {
		record.StateWrite = event.StateWrite{Key: key, Value: logstate.EncodeTopic(changed), Condition: event.StateCondition{Key: key, Version: model.version}}
		for range 3 {
			w.schedule(w.drawDuration(0, drawElement(w.random, 4*w.maxDiskDelay, time.Second)), func() {
				w.sendConditional(event.Conditions{}, event.Event{Topic: name, ProducerPartition: event.NewProducerPartition(w.random.Int32N(maxChosenPartitions+1) - 1)})
			})
		}
		return func(forward.Outcome) {}
	})
}

// recordChangingTopics requires that each event of a changing topic fits the topic at its position in the log.
func (k *checker) recordChangingTopics(batch event.Batch) {
	for record, err := range batch.Records(batch.FirstOffset(), batch.EndOffset()) {
		if k.requireSuccess(err); !strings.HasPrefix(record.Topic, changingTopicPrefix) {
			continue
		}
		model := k.changingTopics.getModel(record.Topic)
		if model.version == 0 {
			model.partitionCount, model.firstOffset, model.version = service.DefaultPartitionCount, batch.FirstOffset(), batch.Index()
		}
		if model.partitionCount == 0 {
			k.failf("P2: offset %d is stored in the deleted topic %s", record.Offset, record.Topic)
		}
		if actual := batch.GetTopicChangeIndex(); actual < model.changeIndex || actual > k.changingTopics.lastChangeIndex {
			k.failf("P2: batch %d names the topic change in batch %d, expected %d to %d", batch.Index(), actual, model.changeIndex, k.changingTopics.lastChangeIndex)
		}
		index := record.GetPartition(model.partitionCount)
		node, exists, err := batch.FindDenseNode(record.Topic, index)
		if k.requireSuccess(err); exists != model.isDense {
			k.failf("P2: offset %d has a dense offset in partition %d: %t, expected %t", record.Offset, index, exists, model.isDense)
		} else if exists {
			if dense, isExact := node.FindDenseOffset(record.Offset); !isExact || uint64(dense) != model.eventCounts[index] {
				k.failf("P2: offset %d has dense offset %d in partition %d, expected %d", record.Offset, dense, index, model.eventCounts[index])
			}
		}
		model.eventCounts[index]++
	}
}

// recordTopicChange takes a record of a changing topic's key that has taken effect in batch.
func (k *checker) recordTopicChange(record event.ControlRecord, batch event.Batch) {
	model := k.changingTopics.getModel(strings.TrimPrefix(record.Key, logstate.TopicPrefix))
	if model.version == batch.Index() {
		return // It is a second copy.
	}
	requested, err := logstate.DecodeTopic(service.StateEntry{Key: record.Key, Value: record.Value})
	k.requireSuccess(err)
	switch {
	case model.version == 0:
		*model = topicModel{partitionCount: requested.PartitionCount, isDense: true}
	case model.partitionCount == 0:
		k.failf("P2: batch %d changes %s, whose topic was deleted", batch.Index(), record.Key)
	case requested.IsDeleted:
		*model = topicModel{firstOffset: batch.EndOffset(), changeIndex: batch.Index()}
		k.changingTopics.deletionCount++
	default:
		model.partitionCount, model.changeIndex = requested.PartitionCount, batch.Index()
	}
	model.version, k.changingTopics.lastChangeIndex = batch.Index(), max(k.changingTopics.lastChangeIndex, model.changeIndex)
}

// checkChangingTopics takes a machine that has the whole committed log.
func (k *checker) checkChangingTopics(name string, machine *logstate.Machine) {
	if entries := machine.List(logstate.TopicPrefix + changingTopicPrefix); len(entries) != len(k.changingTopics.byName) {
		k.failf("P2: %s has %d changing topics, expected %d", name, len(entries), len(k.changingTopics.byName))
	}
	for _, topic := range slices.Sorted(maps.Keys(k.changingTopics.byName)) {
		model := k.changingTopics.byName[topic]
		entry, _ := machine.Get(logstate.TopicPrefix + topic)
		actual, err := logstate.DecodeTopic(entry)
		k.requireSuccess(err)
		if actual.IsDeleted != (model.partitionCount == 0) || actual.PartitionCount != max(model.partitionCount, 1) || actual.FirstOffset != model.firstOffset {
			k.failf("P2: %s has the topic %+v, expected %d partitions from offset %d", name, actual, model.partitionCount, model.firstOffset)
		}
		for index := range model.partitionCount {
			if count := machine.GetTopicEnds(topic).GetPartition(event.Partition(index)).EventCount; model.isDense && count != model.eventCounts[index] {
				k.failf("P2: %s counts %d events in partition %d of %s, expected %d", name, count, index, topic, model.eventCounts[index])
			}
		}
	}
}
