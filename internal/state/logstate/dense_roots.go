package logstate

import (
	"maps"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// DenseTopic is a topic with dense offsets. Each record that changes the topic changes Version.
type DenseTopic struct {
	Name           string
	PartitionCount int
	Generation     uint64
	Version        event.Index
}

// denseNodes is reusable memory for the nodes of one batch.
type denseNodes struct {
	encoded []event.EncodedDenseNode
	// decoded has an element for each of encoded.
	decoded []event.DenseNode
}

func (d *denseNodes) decodeBatch(batch event.Batch) error {
	for encoded, err := range batch.IterateDenseNodes {
		if err != nil {
			return err
		}
		if d.encoded = append(d.encoded, encoded); len(d.decoded) < len(d.encoded) {
			d.decoded = append(d.decoded, event.DenseNode{})
		}
		if err := encoded.Decode(&d.decoded[len(d.encoded)-1]); err != nil {
			return err
		}
	}
	return nil
}

// reset releases the batch, and the memory of unusually many nodes or runs.
func (d *denseNodes) reset() {
	const maxRetainedNodes, maxRetainedRuns = 1024, 64
	for i := range d.encoded {
		if cap(d.decoded[i].Runs) > maxRetainedRuns {
			d.decoded[i].Runs = nil
		}
	}
	clear(d.encoded)
	if d.encoded = d.encoded[:0]; len(d.decoded) > maxRetainedNodes {
		*d = denseNodes{}
	}
}

// updateDenseTopic follows each record of key, and ignores any but that of a topic.
func (m *Machine) updateDenseTopic(key string) {
	name, isTopic := strings.CutPrefix(key, TopicPrefix)
	if !isTopic || m.featureLevel < wire.FeatureLevel4 {
		return
	}
	current, isDense := DecodeDenseTopic(m.entries[key])
	if previous, wasDense := m.denseTopics[name]; !isDense && !wasDense || previous == current {
		return
	}
	updated := make(map[string]DenseTopic, len(m.denseTopics)+1)
	maps.Copy(updated, m.denseTopics)
	if delete(updated, name); isDense {
		updated[current.Name] = current
	}
	m.denseTopics = updated
}

// DecodeDenseTopic converts an entry under TopicPrefix.
func DecodeDenseTopic(entry service.StateEntry) (_ DenseTopic, isDense bool) {
	decoded, err := DecodeTopic(entry)
	isDense = err == nil && decoded.HasDenseOffsets && !decoded.IsDeleted
	return DenseTopic{decoded.Name, decoded.PartitionCount, decoded.Generation, entry.Version}, isDense
}

// addDenseNodes takes the batch whose nodes m.denseNodes has. They replace the summary, which a batch may lack, as the source of their topics' ends.
func (m *Machine) addDenseNodes() {
	for i, encoded := range m.denseNodes.encoded {
		ends, node := m.topicEnds[encoded.Topic], m.denseNodes.decoded[i]
		if ends == nil || !ends.isDense || int(encoded.Partition) >= ends.partitionCount {
			continue
		}
		ends.partitions = append(ends.partitions, make([]service.PartitionEnd, ends.partitionCount-len(ends.partitions))...)
		ends.roots = append(ends.roots, make([]event.DenseRoots, ends.partitionCount-len(ends.roots))...)
		ends.roots[encoded.Partition].AddNode(node)
		current, link := &ends.partitions[encoded.Partition], node.GetLink()
		current.EventCount, current.EndOffset = uint64(link.End), link.EndOffset
	}
}

// GetDenseForest returns a result that is valid until the next Apply. It is empty unless the partition has dense offsets.
func (m *Machine) GetDenseForest(partition service.TopicPartition) service.DenseForest {
	topic, isDense := m.denseTopics[partition.Topic]
	forest := service.DenseForest{IsDense: isDense, Generation: topic.Generation, LogStart: m.trim.Last.EndOffset, LogEnd: m.logPosition.EndOffset}
	if ends := m.topicEnds[partition.Topic]; ends != nil && int(partition.Index) < len(ends.roots) {
		forest.Roots = ends.roots[partition.Index]
	}
	return forest
}

// encodeRoots writes nothing for a topic without dense offsets, and otherwise:
//
//	partition count uvarint | event.DenseRoots...
func (t *topicEnds) encodeRoots(encoder *wire.Encoder) {
	if t.isDense {
		encoder.PutUvarint(uint64(len(t.roots)))
		for _, roots := range t.roots {
			roots.Encode(encoder)
		}
	}
}

// decodeRoots takes the ends of a topic with dense offsets, whose entry is decoded.
func (m *Machine) decodeRoots(decoder *wire.Decoder, name string, ends *topicEnds) {
	if m.denseTopics == nil {
		m.denseTopics = map[string]DenseTopic{}
	}
	m.denseTopics[name], _ = DecodeDenseTopic(m.entries[TopicPrefix+name])
	for range decoder.ReadCount() {
		ends.roots = append(ends.roots, event.DecodeDenseRoots(decoder))
	}
	if len(ends.roots) > ends.partitionCount {
		decoder.Failf("topic %q has the roots of %d partitions, expected at most %d", name, len(ends.roots), ends.partitionCount)
	}
}

// HasDenseTopics takes no lock. v may be nil.
func (v *ConditionView) HasDenseTopics() bool { return v != nil && len(v.denseTopics) > 0 }

// FindDenseTopic describes the batch at AppliedIndex. It takes no lock.
func (v *ConditionView) FindDenseTopic(name string) (_ DenseTopic, isDense bool) {
	topic, isDense := v.denseTopics[name]
	return topic, isDense
}

// CloneDenseRoots returns memory of the caller's own.
func (v *ConditionView) CloneDenseRoots(topic string, index event.Partition) event.DenseRoots {
	v.machine.viewMutex.RLock()
	defer v.machine.viewMutex.RUnlock()
	return v.machine.GetDenseForest(service.TopicPartition{Topic: topic, Index: index}).Roots.Clone()
}
