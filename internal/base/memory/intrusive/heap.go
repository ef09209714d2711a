package intrusive

import (
	"container/heap"

	"github.com/quorlog/quorlog/internal/base/memory/capacity"
)

// Heap is a priority queue of pointers to elements, the lowest Priority first. The zero value is empty.
type Heap[Element any] struct{ entries heapEntries[Element] }

// Priority compares by Key, and by Order if the keys are equal.
type Priority struct {
	Key   int64
	Order uint64
}

// HeapLink is the field with which an element is in at most one Heap.
type HeapLink struct {
	// position is the element's index plus 1, or 0.
	position int
}

// IsLinked reports whether the element is in a Heap.
func (k *HeapLink) IsLinked() bool { return k.position > 0 }

// Len returns the number of elements.
func (h *Heap[Element]) Len() int { return len(h.entries) }

// GetFirst returns nil if the heap is empty.
func (h *Heap[Element]) GetFirst() *Element {
	if len(h.entries) == 0 {
		return nil
	}
	return h.entries[0].element
}

// SetPriority adds element, or moves it if it is in the heap. link is its field.
func (h *Heap[Element]) SetPriority(element *Element, link *HeapLink, priority Priority) {
	if !link.IsLinked() {
		h.entries = append(h.entries, heapEntry[Element]{element: element, link: link})
		link.position = len(h.entries)
	}
	h.entries[link.position-1].priority = priority
	heap.Fix(&h.entries, link.position-1)
}

// Remove takes the element of link out of the heap, if it is in it.
func (h *Heap[Element]) Remove(link *HeapLink) {
	if link.IsLinked() {
		heap.Remove(&h.entries, link.position-1)
		link.position = 0
	}
}

// TrimCapacity is capacity.Trim.
func (h *Heap[Element]) TrimCapacity() { h.entries = capacity.Trim(h.entries) }

type heapEntry[Element any] struct {
	priority Priority
	element  *Element
	link     *HeapLink
}

// heapEntries implements heap.Interface. Push and Pop pass no entry, which would be allocated.
type heapEntries[Element any] []heapEntry[Element]

func (e heapEntries[Element]) Len() int { return len(e) }

func (e heapEntries[Element]) Less(i, j int) bool {
	a, b := e[i].priority, e[j].priority
	return a.Key < b.Key || a.Key == b.Key && a.Order < b.Order
}

func (e heapEntries[Element]) Swap(i, j int) {
	e[i], e[j] = e[j], e[i]
	e[i].link.position, e[j].link.position = i+1, j+1
}

func (*heapEntries[Element]) Push(any) { panic("intrusive: heap.Push is not used") }

func (e *heapEntries[Element]) Pop() any {
	lastIndex := len(*e) - 1
	(*e)[lastIndex], *e = heapEntry[Element]{}, (*e)[:lastIndex]
	return nil
}
