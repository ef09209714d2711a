package chain

import "cmp"

const (
	// defaultRetainedCount is enough for the clients of one gateway.
	defaultRetainedCount = 32 << 10
	// ClusterRetainedCount is the Table.RetainedCount of a voter. It exceeds 9,000 Kafka producers with 12 partitions each.
	ClusterRetainedCount = 128 << 10
)

// Table maps the IDs of recently used chains to values. Losing an entry may delay a chain, but
// must not reorder it. The zero value is empty.
type Table[Value any] struct {
	// RetainedCount, unless 0, replaces defaultRetainedCount as the least number of recently used chains that the table retains.
	RetainedCount int
	// IsInUse, unless nil, selects values that are retained in addition.
	IsInUse func(Value) bool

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
	if t.current == nil || len(t.current) == cmp.Or(t.RetainedCount, defaultRetainedCount) {
		t.startGeneration()
	}
	t.current[chainID] = value
}

func (t *Table[Value]) startGeneration() {
	if t.IsInUse != nil {
		for chainID, value := range t.previous {
			if _, isCurrent := t.current[chainID]; !isCurrent && t.IsInUse(value) {
				t.current[chainID] = value
			}
		}
	}
	t.current, t.previous = make(map[uint64]Value), t.current
}
