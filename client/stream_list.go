package client

// streamList is a doubly linked list of streams. Unlike container/list, it allocates nothing.
type streamList struct{ first, last *appendStream }

// streamLink places a stream in at most one streamList.
type streamLink struct {
	list           *streamList
	previous, next *appendStream
}

// moveTo makes the stream the last of target, unless it is in target already. With nil it leaves its list.
func (a *appendStream) moveTo(target *streamList) {
	if a.list == target {
		return
	}
	if a.list != nil {
		a.list.link(a.previous, a.next)
	}
	a.streamLink = streamLink{list: target}
	if target != nil {
		target.link(target.last, a)
		target.last = a
	}
}

// link makes next follow previous. A nil stands for an end of the list.
func (l *streamList) link(previous, next *appendStream) {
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

// appendStreams returns streams followed by those of the list.
func (l *streamList) appendStreams(streams []*appendStream) []*appendStream {
	for stream := l.first; stream != nil; stream = stream.next {
		streams = append(streams, stream)
	}
	return streams
}
