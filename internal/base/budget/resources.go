package budget

import (
	"cmp"
	"math"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
)

// Limits are the parameters of NewResources. A zero field selects the limit on a large machine.
type Limits struct {
	ClientBytes, KafkaReadAheadBytes int
	// DecoderCount lowers the slots of each DecoderSlots below the thread count.
	DecoderCount int
}

// Resources is what the clients of all of one member's APIs share.
type Resources struct {
	// ClientMemory covers partly received requests, and the pages and buffers of unsent responses, in bytes.
	ClientMemory *Budget
	// KafkaReadAheadMemory is apart from ClientMemory so that replays cannot displace producers.
	// Consumers beyond it are served without read-ahead.
	KafkaReadAheadMemory *Budget
	// LineDecoders decode large JSON lines, and KafkaDecoders record batches.
	LineDecoders, KafkaDecoders DecoderSlots
	// SmallListMemory is for the first attempt of all lists, and ListMemory for the later ones, which so delay no small list.
	SmallListMemory, ListMemory *ListMemory
	// StatusSlots bound the statuses with cursors that are being built. They are apart from the lists, which may wait for the leader.
	StatusSlots DecoderSlots
	// WaitingLists merges equal requests while they wait for ListMemory.
	WaitingLists singleflight.Group
	// CPURefusalCount counts the appends that were refused because they had waited too long for the CPU.
	CPURefusalCount atomic.Uint64
}

// NewResources returns resources of which nothing is in use.
func NewResources(limits Limits) *Resources {
	decoderCount := min(GetThreadLimit(), cmp.Or(limits.DecoderCount, math.MaxInt))
	return &Resources{
		ClientMemory:         &Budget{Limit: cmp.Or(limits.ClientBytes, DefaultClientBytes), Granularity: UnreservedBytes, EvictionAge: clientEvictionAge},
		KafkaReadAheadMemory: &Budget{Limit: cmp.Or(limits.KafkaReadAheadBytes, DefaultKafkaReadAheadBytes), Granularity: 1, EvictionAge: kafkaReadAheadEvictionAge},
		LineDecoders:         make(DecoderSlots, decoderCount),
		KafkaDecoders:        make(DecoderSlots, decoderCount),
		SmallListMemory:      newListMemory(cmp.Or(limits.ClientBytes, DefaultClientBytes), SmallList),
		ListMemory:           newListMemory(cmp.Or(limits.ClientBytes, DefaultClientBytes), LargeList),
		StatusSlots:          make(DecoderSlots, statusSlotCount),
	}
}
