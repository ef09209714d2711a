package sequencer

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/memory/capacity"
)

// ring is a growable FIFO queue whose elements keep their position, counted from the first push.
type ring[Element any] struct {
	// elements has a power-of-two length, and holds the positions in [start, end).
	elements   []Element
	start, end uint64
}

func (r *ring[Element]) getLength() int { return int(r.end - r.start) }

func (r *ring[Element]) getElement(position uint64) *Element {
	return &r.elements[position&uint64(len(r.elements)-1)]
}

// extend adds count elements, and returns their memory in two parts for the caller to fill.
func (r *ring[Element]) extend(count int) (first, second []Element) {
	for r.getLength()+count >= len(r.elements) {
		// Each position's new index is its old one in one of the two halves.
		r.elements = slices.Concat(r.elements, r.elements)
		if len(r.elements) == 0 {
			r.elements = make([]Element, 1)
		}
	}
	index := int(r.end & uint64(len(r.elements)-1))
	r.end += uint64(count)
	first = r.elements[index:min(index+count, len(r.elements))]
	return first, r.elements[:count-len(first)]
}

func (r *ring[Element]) trimCapacity() {
	if !capacity.IsExcessive[Element](r.getLength(), len(r.elements)) {
		return
	}
	previous := *r
	r.elements = make([]Element, getPowerOfTwoAbove(r.getLength()))
	for position := r.start; position < r.end; position++ {
		*r.getElement(position) = *previous.getElement(position)
	}
}
