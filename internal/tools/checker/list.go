package checker

import (
	"iter"
	"slices"
)

const chunkLength = 4096

// List is an append-only sequence that never copies its elements, so that growing to millions
// of them does not stall a client. The zero value is empty. It is not safe for concurrent use.
type List[T any] struct {
	chunks [][]T
	length int
}

// Add appends value.
func (l *List[T]) Add(value T) {
	last := len(l.chunks) - 1
	if last < 0 || len(l.chunks[last]) == cap(l.chunks[last]) {
		l.chunks = append(l.chunks, make([]T, 0, chunkLength))
		last++
	}
	l.chunks[last] = append(l.chunks[last], value)
	l.length++
}

// AddList appends the elements of other from index start on, and shares their memory.
// Later additions to either list do not affect the other.
func (l *List[T]) AddList(other *List[T], start int) {
	for _, chunk := range other.chunks {
		if start < len(chunk) {
			l.chunks = append(l.chunks, slices.Clip(chunk[start:]))
			l.length += len(chunk) - start
		}
		start = max(0, start-len(chunk))
	}
}

// Len returns the number of elements.
func (l *List[T]) Len() int { return l.length }

// All iterates over the elements in order.
func (l *List[T]) All() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, chunk := range l.chunks {
			for i := range chunk {
				if !yield(&chunk[i]) {
					return
				}
			}
		}
	}
}
