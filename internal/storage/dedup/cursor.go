package dedup

import "slices"

type cursor struct {
	source         entrySource
	buffer, unread []entry
}

// cursorSet merges sources.
type cursorSet []cursor

// takeSmallest returns the entry with the lowest hash. None exists on an error and when all cursors are exhausted.
func (s *cursorSet) takeSmallest() (taken entry, exists bool, err error) {
	var smallest *cursor
	smallestHash := ^uint64(0)
	for i := 0; i < len(*s); {
		current := &(*s)[i]
		if len(current.unread) == 0 {
			if current.buffer, err = current.source.appendNext(current.buffer[:0]); err != nil {
				return entry{}, false, err
			}
			if current.unread = current.buffer; len(current.unread) == 0 {
				*s = slices.Delete(*s, i, i+1)
				continue
			}
		}
		if hash := current.unread[0].hash; hash <= smallestHash {
			smallest, smallestHash = current, hash
		}
		i++
	}
	if smallest == nil {
		return entry{}, false, nil
	}
	taken, smallest.unread = smallest.unread[0], smallest.unread[1:]
	return taken, true, nil
}
