// Package numbering gives the events of topics with dense offsets their event.DenseOffset, at their position in the
// leader's log. It does no I/O, reads no clock and is deterministic.
//
// A partition's roots at that position are those of the replicated state, plus the nodes of this term's unapplied batches.
// Package condition makes that so: a term orders no append until the state has applied all earlier terms, and none with
// a topic until the state has applied that topic's records.
package numbering

import (
	"maps"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// A batch cannot omit its nodes, so these bounds keep them within event.MaxBatchBytes. An append above largeAppendBytes is alone in its batch.
const (
	largeAppendBytes     = event.MaxBatchBytes / 2
	maxLargeAppendTopics = 64
	// reservedBytes covers the batch's header and its list of topics.
	reservedBytes = event.MaxAutomaticTopics * (event.MaxTopicBytes + 4)
	// These bound the encoded parts of a node.
	maxNodeBytes, maxRunBytes, maxChildBytes = 16, 6, 20
)

// View is the part of logstate.ConditionView that this package uses.
type View interface {
	HasDenseTopics() bool
	FindDenseTopic(name string) (_ logstate.DenseTopic, isDense bool)
	CloneDenseRoots(topic string, index event.Partition) event.DenseRoots
}

// Numberer serves one term. The zero value is ready to use. It is not safe for concurrent use.
type Numberer struct {
	// topics has each topic with an event in this term.
	topics map[string]*topicState
	// batchTopics has those of the running NumberBatch.
	batchTopics []*topicState
}

// topicState is valid until the replicated state applies a record of its topic.
type topicState struct {
	logstate.DenseTopic
	// partitions has nil for those without an event since then, whose roots the replicated state has.
	partitions      []*partitionState
	batchPartitions []*partitionState
}

type partitionState struct {
	index event.Partition
	roots event.DenseRoots
	// runs are those of the running NumberBatch.
	runs []event.DenseRun
}

// CheckAppend refuses an append whose nodes might not fit its batch.
func CheckAppend(request *event.Append, view View) error {
	if len(request.Payload) <= largeAppendBytes || !view.HasDenseTopics() {
		return nil
	}
	names := map[string]bool{}
	for name := range request.IterateTopics {
		if _, isDense := view.FindDenseTopic(name); isDense {
			names[name] = true
		}
	}
	if len(names) > maxLargeAppendTopics {
		return problem.Errorf(problem.TooLarge, "the append has %d bytes and %d topics with dense offsets, and above %d bytes the limit is %d such topics; split it",
			len(request.Payload), len(names), largeAppendBytes, maxLargeAppendTopics)
	}
	return nil
}

// NumberBatch sets the DenseEntry of draft, the next batch of the log, which then ends at endOffset.
// view is the one that has permitted its appends.
func (n *Numberer) NumberBatch(draft *event.UnencodedBatch, endOffset event.Offset, view View) {
	if !view.HasDenseTopics() {
		return
	}
	firstOffset, freeBytes := endOffset, event.MaxBatchBytes-reservedBytes-draft.StateChanges.Len()
	for i := range draft.Appends {
		firstOffset, freeBytes = firstOffset-event.Offset(draft.Appends[i].EventCount), freeBytes-draft.Appends[i].Size()
	}
	n.collectRuns(draft.Appends, firstOffset, view)
	for _, topic := range n.batchTopics {
		freeBytes -= len(topic.Name) + maxNodeBytes
		for _, partition := range topic.batchPartitions {
			freeBytes -= maxNodeBytes + maxRunBytes*len(partition.runs)
		}
	}
	for _, topic := range n.batchTopics {
		draft.DenseEntry.AddTopic(topic.Name, len(topic.batchPartitions))
		for _, partition := range topic.batchPartitions {
			node := event.DenseNode{Runs: partition.runs}
			if children := partition.roots.SelectChildren(); maxChildBytes*len(children) <= freeBytes {
				node.Children, freeBytes = children, freeBytes-maxChildBytes*len(children)
			}
			draft.DenseEntry.AddNode(partition.index, node, firstOffset)
			partition.roots.AddNode(node)
			partition.clearRuns()
		}
		topic.batchPartitions = topic.batchPartitions[:0]
	}
	clear(n.batchTopics)
	n.batchTopics = n.batchTopics[:0]
}

func (n *Numberer) collectRuns(appends []event.Append, offset event.Offset, view View) {
	// current is the result for currentName, and nil for a topic without dense offsets.
	var current *topicState
	var currentName string
	selectTopic := func(name string) bool {
		if name != currentName {
			current, currentName = n.findTopic(name, view), name
		}
		return current != nil
	}
	addEvents := func(partitionHash uint32, index, count int) {
		partition := current.getPartition(event.Partition(partitionHash%uint32(current.PartitionCount)), view)
		if len(current.batchPartitions) == 0 {
			n.batchTopics = append(n.batchTopics, current)
		}
		if len(partition.runs) == 0 {
			current.batchPartitions = append(current.batchPartitions, partition)
		}
		partition.addEvents(offset+event.Offset(index), count)
	}
	for i := range appends {
		appends[i].VisitPartitions(selectTopic, addEvents)
		offset += event.Offset(appends[i].EventCount)
	}
}

// findTopic returns nil for a topic without dense offsets.
func (n *Numberer) findTopic(name string, view View) *topicState {
	applied, isDense := view.FindDenseTopic(name)
	if !isDense {
		return nil
	}
	if known := n.topics[name]; known != nil && known.DenseTopic == applied {
		return known
	}
	if n.topics == nil {
		n.topics = map[string]*topicState{}
	}
	if len(n.topics) > logstate.MaxTopicKeys {
		maps.DeleteFunc(n.topics, func(name string, _ *topicState) bool {
			_, exists := view.FindDenseTopic(name)
			return !exists
		})
	}
	added := &topicState{DenseTopic: applied, partitions: make([]*partitionState, applied.PartitionCount)}
	n.topics[applied.Name] = added
	return added
}

func (t *topicState) getPartition(index event.Partition, view View) *partitionState {
	if t.partitions[index] == nil {
		t.partitions[index] = &partitionState{index: index, roots: view.CloneDenseRoots(t.Name, index)}
	}
	return t.partitions[index]
}

func (p *partitionState) addEvents(offset event.Offset, count int) {
	first := p.roots.GetLast().End
	if len(p.runs) > 0 {
		last := &p.runs[len(p.runs)-1]
		if last.Offset+event.Offset(last.Count) == offset {
			last.Count += count
			return
		}
		first = last.First + event.DenseOffset(last.Count)
	}
	p.runs = append(p.runs, event.DenseRun{Offset: offset, First: first, Count: count})
}

// clearRuns keeps only a short slice, because a term can have a million partitions.
func (p *partitionState) clearRuns() {
	const maxRetainedRuns = 64
	if p.runs = p.runs[:0]; cap(p.runs) > maxRetainedRuns {
		p.runs = nil
	}
}
