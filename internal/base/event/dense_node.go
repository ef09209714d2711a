package event

import (
	"slices"
	"sort"
)

// DenseOffset numbers the events of one partition from 0, without gaps. Only topics that were created with dense offsets have them.
//
// Each batch with events of such a partition has a DenseNode for it. The nodes form a forest in the log. A node's
// descendants are the nodes that directly precede it, so a search needs only the roots, and reads one batch for each level.
type DenseOffset uint64

// denseFanout is the factor by which each level multiplies a tree's nodes. A larger one takes fewer reads, and more roots.
const denseFanout = 4

// DenseLink refers to a DenseNode. Its fields are the offsets after that node's last event.
type DenseLink struct {
	EndOffset Offset
	End       DenseOffset
}

// DenseRun is Count consecutive events of the log, from Offset on, that are in one partition. The first has the dense offset First.
type DenseRun struct {
	Offset Offset
	First  DenseOffset
	Count  int
}

// DenseNode describes the events that one batch has of one partition. Both slices ascend, and Runs is not empty.
type DenseNode struct {
	Children []DenseLink
	Runs     []DenseRun
}

// GetLink returns the reference to n.
func (n DenseNode) GetLink() DenseLink {
	last := n.Runs[len(n.Runs)-1]
	return DenseLink{last.Offset + Offset(last.Count), last.First + DenseOffset(last.Count)}
}

// FindDenseOffset returns that of the node's first event at or after offset, or its link's End. isExact means that the event is at offset.
func (n DenseNode) FindDenseOffset(offset Offset) (_ DenseOffset, isExact bool) {
	index := sort.Search(len(n.Runs), func(i int) bool { return n.Runs[i].Offset+Offset(n.Runs[i].Count) > offset })
	if index == len(n.Runs) {
		return n.GetLink().End, false
	}
	run := n.Runs[index]
	return run.First + DenseOffset(max(offset, run.Offset)-run.Offset), offset >= run.Offset
}

// FindOffset takes the dense offset of one of the node's events.
func (n DenseNode) FindOffset(dense DenseOffset) Offset {
	run := n.Runs[sort.Search(len(n.Runs), func(i int) bool { return n.Runs[i].First > dense })-1]
	return run.Offset + Offset(dense-run.First)
}

// DenseRoots has a partition's nodes without a parent, in ascending order. The zero value is an empty partition.
type DenseRoots struct {
	Links []DenseLink
	// heights has an element for each of Links, and never rises.
	heights []uint8
}

// Clone returns a copy that AddNode on r does not change.
func (r DenseRoots) Clone() DenseRoots {
	return DenseRoots{slices.Clone(r.Links), slices.Clone(r.heights)}
}

// GetLast returns the end of the partition.
func (r DenseRoots) GetLast() DenseLink {
	if len(r.Links) == 0 {
		return DenseLink{}
	}
	return r.Links[len(r.Links)-1]
}

// SelectChildren returns those of the next node, like the carries of a counter in base denseFanout. They alias r.
// A node without children is valid too. Its successor then takes more.
func (r DenseRoots) SelectChildren() []DenseLink {
	start := len(r.Links)
	for height := uint8(0); ; height++ {
		levelStart := start
		for levelStart > 0 && r.heights[levelStart-1] == height {
			levelStart--
		}
		if start-levelStart < denseFanout-1 {
			return r.Links[start:]
		}
		start = levelStart
	}
}

// AddNode replaces the children of added, which are the last roots, with it.
func (r *DenseRoots) AddNode(added DenseNode) {
	keptCount, height := max(len(r.Links)-len(added.Children), 0), uint8(0)
	if keptCount < len(r.Links) {
		height = r.heights[keptCount] + 1
	}
	r.Links, r.heights = append(r.Links[:keptCount], added.GetLink()), append(r.heights[:keptCount], height)
}
