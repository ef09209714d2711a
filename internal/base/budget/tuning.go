package budget

import "time"

// Memory and descriptors.
const (
	// UnreservedBytes is what a connection may hold in each direction without a reservation.
	UnreservedBytes = 32 << 10

	// The limits on a large machine.
	DefaultClientBytes = 256 << 20
	// DefaultKafkaReadAheadBytes covers two pages for each of 16 consumers.
	DefaultKafkaReadAheadBytes = 160 << 20

	// clientEvictionAge is short, so that stalled clients delay active ones only briefly.
	clientEvictionAge = time.Second
	// kafkaReadAheadEvictionAge is long, because a consumer without this memory is only slower.
	kafkaReadAheadEvictionAge = 30 * time.Second
	// SmallListBytes bounds the keys and values of a list of the class SmallList.
	SmallListBytes = 32 << 10
	// statusSlotCount is low, because listing a voter's cursors locks its replicated state.
	statusSlotCount = 2
	// Retained blocks take at most 1/retainedShareDivisor of a Budget's limit.
	retainedShareDivisor = 4
	// maxMemberDescriptors covers a voter's files and its connections to over 1,000 members.
	maxMemberDescriptors = 8192
)

// CPU saturation.
const (
	// slowSchedulingDelay exceeds the Go scheduler's time slice, so one busy goroutine does not cause it.
	slowSchedulingDelay = 20 * time.Millisecond
	// probeInterval is the duration of the timer whose lateness shows a saturation.
	probeInterval = 50 * time.Millisecond
	// recoveryInterval without a slow probe ends a saturation. One fast probe does not, because
	// the refusals themselves shorten the queue.
	recoveryInterval = time.Second
)

// Thread scaling.
const (
	// threadScalingInterval is the period over which the CPU time is measured.
	threadScalingInterval = 250 * time.Millisecond
	// busyThreadShare is the utilization of a single thread from which goroutines queue for it.
	busyThreadShare = 0.5
	// quietIntervalCount consecutive intervals below busyThreadShare return a process to one thread.
	quietIntervalCount = 20
)
