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
	// ListSlots bound the lists, and StatusSlots the statuses with cursors, that are being built and are not
	// yet charged to ClientMemory. They are separate because a list may wait for the leader.
	ListSlots, StatusSlots DecoderSlots
	// SmallListSlots bound the first attempt of all lists. Only one above SmallListBytes then takes one of ListSlots.
	SmallListSlots DecoderSlots
	// WaitingLists merges equal requests while they wait for one of ListSlots.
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
		ListSlots:            make(DecoderSlots, max(cmp.Or(limits.ClientBytes, DefaultClientBytes)/clientBytesPerListSlot, 1)),
		SmallListSlots:       make(DecoderSlots, max(cmp.Or(limits.ClientBytes, DefaultClientBytes)/clientBytesPerSmallListSlot, 1)),
		StatusSlots:          make(DecoderSlots, statusSlotCount),
	}
}
