package quota

import "time"

// The leader's ledger.
const (
	// burstAmount is what an idle account may use at once.
	burstAmount = time.Second
	// minRefusalDelay bounds the demands of a flow that is over its quota to five a second.
	minRefusalDelay = 200 * time.Millisecond
	// Waiting flows get turns that keep their delay near turnDelay.
	turnDelay = 200 * time.Millisecond
	// maxReservationDelay bounds the quota that is lost with callers that leave. A flow that would wait longer is
	// queued, and asks again within maxWaiterDelay, because those before it may leave.
	maxReservationDelay = 3 * time.Second
	minWaiterDelay      = 10 * time.Millisecond
	maxWaiterDelay      = time.Second
	// waiterGracePeriod covers the time in which a client resends appends that have neared their deadlines.
	waiterGracePeriod        = 2 * time.Second
	waiterCompactionInterval = 100 * time.Millisecond
	// maxSpareAmount is shared by all flows of an account.
	maxSpareAmount = 400 * time.Millisecond
	// spareLifetime is how long a flow keeps an unused balance, and how long the ledger counts that flow.
	spareLifetime = 4 * time.Second
)

// A member's gate.
const (
	// A flow asks for spareGrowth times what it has used since its last demand.
	spareGrowth = 4
	// maxBalanceDifference is how much of one limit a flow saves while it uses the other.
	maxBalanceDifference = 250 * time.Millisecond
	// A queued append is refused with a quarter of its timeout left, or maxDeadlineMargin, because it needs time to commit.
	maxDeadlineMargin = time.Second
	// failureDelay follows a call that an overloaded leader has refused.
	failureDelay   = 100 * time.Millisecond
	maxDemandCount = 4096
	// maxCost keeps sums from overflowing.
	maxCost = 30 * 24 * time.Hour
)
