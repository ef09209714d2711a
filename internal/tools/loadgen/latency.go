package loadgen

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"
)

// infiniteLatency is the latency of an append that never succeeded.
const infiniteLatency time.Duration = math.MaxInt64

// Milliseconds is a measured time. It is +Inf for an append that never succeeded, and NaN if
// there was nothing to measure. JSON has null for both.
type Milliseconds float64

// ToMilliseconds converts a duration.
func ToMilliseconds(duration time.Duration) Milliseconds {
	if duration == infiniteLatency {
		return Milliseconds(math.Inf(1))
	}
	return Milliseconds(duration) / Milliseconds(time.Millisecond)
}

// IsFinite reports whether the value is neither infinite nor NaN.
func (m Milliseconds) IsFinite() bool { return !math.IsInf(float64(m), 0) && !math.IsNaN(float64(m)) }

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if !m.IsFinite() {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', 3, 64), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Milliseconds) UnmarshalJSON(encoded []byte) error {
	*m = Milliseconds(math.NaN())
	return json.Unmarshal(encoded, (*float64)(m))
}

func (m Milliseconds) String() string {
	if !m.IsFinite() {
		return "null"
	}
	return fmt.Sprintf("%.2f ms", float64(m))
}

// Latency summarizes times from the intended transmission to the acknowledgement.
type Latency struct {
	P50  Milliseconds `json:"p50_ms"`
	P99  Milliseconds `json:"p99_ms"`
	P999 Milliseconds `json:"p999_ms"`
	Max  Milliseconds `json:"max_ms"`
}

// summarizeLatencies sorts latencies and returns their exact nearest-rank percentiles.
func summarizeLatencies(latencies []time.Duration) Latency {
	slices.Sort(latencies)
	getPermille := func(permille int) Milliseconds {
		if len(latencies) == 0 {
			return Milliseconds(math.NaN())
		}
		return ToMilliseconds(latencies[(len(latencies)*permille-1)/1000])
	}
	return Latency{P50: getPermille(500), P99: getPermille(990), P999: getPermille(999), Max: getPermille(1000)}
}
