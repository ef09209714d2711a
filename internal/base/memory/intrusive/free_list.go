package intrusive

import (
	"github.com/quorlog/quorlog/internal/base/memory/capacity"
	"github.com/quorlog/quorlog/internal/base/memory/prefetch"
)

// maxFreeCount bounds the memory that a FreeList keeps for reuse.
const maxFreeCount = 16 << 10

// FreeList reuses elements. Unlike a sync.Pool it is deterministic, and not safe for concurrent use. The zero value is empty.
type FreeList[Element any] struct{ elements []*Element }

// Take returns a new element, or one as Put has left it.
func (l *FreeList[Element]) Take() (element *Element) {
	lastIndex := len(l.elements) - 1
	if lastIndex < 0 {
		return new(Element)
	}
	prefetch.LoadStackTop(l.elements)
	element, l.elements = l.elements[lastIndex], l.elements[:lastIndex]
	return element
}

// Put takes an element that is no longer used.
func (l *FreeList[Element]) Put(element *Element) {
	if len(l.elements) < maxFreeCount {
		l.elements = append(l.elements, element)
	}
}

// TrimCapacity drops the elements if they are excessive beside usedCount others.
func (l *FreeList[Element]) TrimCapacity(usedCount int) {
	if capacity.IsExcessive[Element](usedCount, len(l.elements)) {
		l.elements = nil
	}
}
