package transport

import "time"

// Connecting and accepting.
const (
	// acceptRetryDelay keeps a lack of descriptors from becoming a busy loop.
	acceptRetryDelay = 20 * time.Millisecond
	// fallbackDelay is how long a connect to one address of a host runs before the next starts beside it.
	fallbackDelay = 300 * time.Millisecond
	// gateTimeout is below the dial timeouts. A longer queue would spend all its time on handshakes
	// whose dialers have left.
	gateTimeout = time.Second
	// A gateway accepts no connection while waitingHandshakesPerSlot clients wait for each slot of the gate.
	waitingHandshakesPerSlot = 4
	// maxListenQueueWait leaves a client half of its 4 s for the handshake and the discovery.
	maxListenQueueWait = 2 * time.Second
	// UntrustedClosePeriod spreads the redials that follow the removal of a CA, which ends every older connection.
	UntrustedClosePeriod = 3 * time.Second
	// mismatchRetention exceeds the longest redial delay of a member.
	mismatchRetention = 10 * time.Second
	// maxMismatchCount bounds the memory for rejected peers.
	maxMismatchCount = 1024
)

// Pacing of clients' handshakes.
const (
	// A handshake is late from a wait of lateHandshakeWait for the CPU. Each lower wait has a weight of 1/cpuWaitSmoothing.
	lateHandshakeWait = 20 * time.Millisecond
	cpuWaitSmoothing  = 4
	// The next handshake follows a late one after pacingFactor times the wait, at most maxPacingDelay.
	pacingFactor   = 4
	maxPacingDelay = gateTimeout / 2
	// The first lateBurstCount late handshakes after lateBurstInterval without one cause no delay.
	// That is twice the share of one of 600 gateways in the clients of a lost zone.
	lateBurstCount    = 16
	lateBurstInterval = 5 * time.Second
)

// Host names.
const (
	// lookupTimeout lets the system's resolver wait 5 s for a dead name server, for each of several search domains.
	lookupTimeout = time.Minute
	// minLookupInterval separates the lookups of one host, which may be redialed every 25 ms.
	minLookupInterval = 250 * time.Millisecond
	// Datagrams cause a lookup once the last one is older than refreshInterval, or retryInterval if it failed.
	refreshInterval = 10 * time.Second
	retryInterval   = time.Second
	// maxHostCount bounds the memory of a Resolver.
	maxHostCount = 1 << 14
)

// Receiving.
const (
	// frameTimeout bounds the time between the first and last byte of a frame.
	frameTimeout = 30 * time.Second
	// growthFactor bounds a partial frame's buffer relative to the bytes received, so that a
	// length field alone reserves no memory.
	growthFactor = 16
	// minUncopiedFrameBytes is the length from which a partial frame gets its whole allocation at once.
	minUncopiedFrameBytes = 32 << 10
	// copiedFrameBytes spans many reads, so that recurring refusals keep the copying on.
	copiedFrameBytes = 16 * maxScratchBytes
	// maxScratchBytes is the size of the largest pooled buffer.
	maxScratchBytes = 256 << 10
)

// Sending.
const (
	// defaultQueueLimitBytes bounds the memory for a peer that does not read.
	defaultQueueLimitBytes = 32 << 20
	// copyThresholdBytes is the part length from which a reference is cheaper than a copy.
	copyThresholdBytes = 8 << 10
	// writeTimeout closes a connection whose peer accepts no byte for this long.
	writeTimeout = 30 * time.Second
	// firstBlockBytes is small, because most queues never hold more.
	firstBlockBytes = 2 << 10
	nextBlockBytes  = 32 << 10
	// encryptionChunkBytes bounds the plaintext of one write, and so the ciphertext that a stalled
	// connection holds.
	encryptionChunkBytes = 128 << 10
	// inlineEncryptionBytes is what Flush encrypts on the calling goroutine, in about 10 µs. A leader
	// would otherwise encrypt each large batch for one voter after another.
	inlineEncryptionBytes = 32 << 10
)

// Stripes.
const (
	stripeCount = 4
	// A connection gets stripes once it has carried stripeLoadBytes within stripeLoadPeriod, which is 56 MB/s.
	// That exceeds the burst with which a voter catches up, and is under half of what the slowest measured stream carried.
	stripeLoadBytes   = 32 << 20
	stripeLoadPeriod  = 600 * time.Millisecond
	stripeDialTimeout = time.Minute
	// stripeTurnBytes is less than a full batch.
	stripeTurnBytes = 96 << 10
	// stripeQueueLength frames of a stripe are decrypted before their turn.
	stripeQueueLength = 4
)

// storedAddressDelay lets a working name server answer before the IP addresses of an earlier process are dialed.
const storedAddressDelay = 250 * time.Millisecond
