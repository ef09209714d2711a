package sim

import (
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// densePartition is what the decoded events of the committed log say about a partition with dense offsets.
type densePartition struct {
	eventCount event.DenseOffset
	// roots has the links of the partition's nodes that no later node names as a child.
	roots []event.DenseLink
}

// recordDenseOffsets requires that batch numbers each event of a ledger by the count of its predecessors, and links each node once.
// It must precede recordConditionRecords.
func (k *checker) recordDenseOffsets(batch event.Batch) {
	model := &k.conditions
	for record, err := range batch.Records(batch.FirstOffset(), batch.EndOffset()) {
		if k.requireSuccess(err); strings.HasPrefix(record.Topic, changingTopicPrefix) {
			continue
		}
		name := service.TopicPartition{Topic: record.Topic, Index: record.GetPartition(ledgerPartitionCount)}
		node, exists, err := batch.FindDenseNode(name.Topic, name.Index)
		k.requireSuccess(err)
		if isDense := model.versionedTopics[name.Topic]; exists != isDense {
			k.failf("P2: offset %d of %v has a dense offset: %t, expected %t", record.Offset, name, exists, isDense)
		} else if !isDense {
			continue
		}
		current := model.densePartitions[name]
		if dense, isExact := node.FindDenseOffset(record.Offset); !isExact || dense != current.eventCount {
			k.failf("P2: offset %d of %v has dense offset %d, expected %d", record.Offset, name, dense, current.eventCount)
		}
		if current.eventCount++; current.eventCount == node.GetLink().End {
			keptCount := max(len(current.roots)-len(node.Children), 0)
			if !slices.Equal(current.roots[keptCount:], node.Children) {
				k.failf("P2: the node of %v in batch %d has the children %v, expected the last of %v", name, batch.Index(), node.Children, current.roots)
			}
			current.roots = append(current.roots[:keptCount], node.GetLink())
		}
		if model.densePartitions == nil {
			model.densePartitions = map[service.TopicPartition]densePartition{}
		}
		model.densePartitions[name] = current
	}
}

// checkDenseRoots takes a machine that has the whole committed log.
func (k *checker) checkDenseRoots(name string, machine *logstate.Machine) {
	for partition, expected := range k.conditions.densePartitions {
		eventCount := machine.GetTopicEnds(partition.Topic).GetPartition(partition.Index).EventCount
		if roots := machine.GetDenseForest(partition).Roots.Links; !slices.Equal(roots, expected.roots) || eventCount != uint64(expected.eventCount) {
			k.failf("P2: %s has %d events and the roots %v for %v, expected %+v", name, eventCount, roots, partition, expected)
		}
	}
}
