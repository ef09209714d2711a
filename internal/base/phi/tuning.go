package phi

// The model of delays.
const (
	// sampleWeight makes the estimates follow about the last 64 samples.
	sampleWeight = 1.0 / 64
	// asymptoticScore is the standard score above which the tail probability would underflow.
	asymptoticScore = 30
)

// The budget of hedges.
const (
	// hedgeRatio is the share of requests that may be hedged in the long run.
	hedgeRatio = 0.02
	// maxHedgeBurst is how many hedges a caller may send at once after a healthy period.
	maxHedgeBurst = 10
)
