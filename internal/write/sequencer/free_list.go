package sequencer

import "github.com/quorlog/quorlog/internal/base/memory/prefetch"

// freeList recycles objects, so that the sequencing goroutine neither allocates them nor assists the garbage
// collector for them. Only Sequencer.Submit reuses one, so a removed object stays readable until the next request.
type freeList[Object any] []*Object

// takeObject returns an object with arbitrary contents.
func (l *freeList[Object]) takeObject() *Object {
	prefetch.LoadStackTop(*l)
	lastIndex := len(*l) - 1
	if lastIndex < 0 {
		return new(Object)
	}
	object := (*l)[lastIndex]
	(*l)[lastIndex], *l = nil, (*l)[:lastIndex]
	return object
}

func (l *freeList[Object]) addObject(object *Object) {
	if len(*l) < maxFreeCount {
		*l = append(*l, object)
	}
}
