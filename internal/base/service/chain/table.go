package chain

// generationSize is the least number of recently used chains that a Table retains.
const generationSize = 32 << 10

// Table maps the IDs of recently used chains to values. Losing an entry may delay a chain, but
// must not reorder it. The zero value is empty.
type Table[Value any] struct {
	current, previous map[uint64]Value
}

// Get returns the zero Value for an unknown chainID.
func (t *Table[Value]) Get(chainID uint64) Value {
	value, exists := t.current[chainID]
	if !exists {
		if value, exists = t.previous[chainID]; exists {
			t.Set(chainID, value)
		}
	}
	return value
}

// Set may discard the least recently used chains.
func (t *Table[Value]) Set(chainID uint64, value Value) {
	if t.current == nil || len(t.current) == generationSize {
		t.current, t.previous = make(map[uint64]Value), t.current
	}
	t.current[chainID] = value
}
