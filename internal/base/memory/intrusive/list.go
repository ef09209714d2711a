// Package intrusive has containers that allocate nothing for an element: a doubly linked list and a heap whose elements contain their links, and a free list.
package intrusive

// List holds pointers to elements. The zero value is empty, and a List with elements must not be copied.
type List[Element any] struct {
	first, last *Link[Element]
	length      int
}

// Link is the field with which an element is in at most one List.
type Link[Element any] struct {
	list           *List[Element]
	previous, next *Link[Element]
	element        *Element
}

// Len returns the number of elements.
func (l *List[Element]) Len() int { return l.length }

// GetFirst returns nil if the list is empty.
func (l *List[Element]) GetFirst() *Element { return l.first.getElement() }

// GetLast returns nil if the list is empty.
func (l *List[Element]) GetLast() *Element { return l.last.getElement() }

// PushBack makes element the last. link is its field, and is in no list.
func (l *List[Element]) PushBack(element *Element, link *Link[Element]) {
	l.insertBetween(element, link, l.last, nil)
}

// PushFront is PushBack for the other end.
func (l *List[Element]) PushFront(element *Element, link *Link[Element]) {
	l.insertBetween(element, link, nil, l.first)
}

// IterateElements yields the elements in order. yield may remove the element that it gets, and no other.
func (l *List[Element]) IterateElements(yield func(*Element) bool) {
	for link := l.first; link != nil; {
		element := link.element
		if link = link.next; !yield(element) {
			return
		}
	}
}

func (l *List[Element]) insertBetween(element *Element, link, previous, next *Link[Element]) {
	link.list, link.element = l, element
	l.linkNeighbors(previous, link)
	l.linkNeighbors(link, next)
	l.length++
}

// linkNeighbors makes next follow previous. nil denotes an end of the list.
func (l *List[Element]) linkNeighbors(previous, next *Link[Element]) {
	if previous == nil {
		l.first = next
	} else {
		previous.next = next
	}
	if next == nil {
		l.last = previous
	} else {
		next.previous = previous
	}
}

// GetList returns the list that has the element, or nil.
func (k *Link[Element]) GetList() *List[Element] { return k.list }

// Remove takes the element out of its list, if it is in one.
func (k *Link[Element]) Remove() {
	if k.list != nil {
		k.list.linkNeighbors(k.previous, k.next)
		k.list.length--
		*k = Link[Element]{}
	}
}

func (k *Link[Element]) getElement() *Element {
	if k == nil {
		return nil
	}
	return k.element
}
