// Package experiment switches routing variants each second of the wall clock, and records the
// latency of each hop. journal/relay-topology.md has the results.
package experiment

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Variant is one element of $QUORLOG_VARIANTS, such as l1v0g4p4a0f1.
type Variant struct{ LocalRelay, VoterCount, GatewayFlushCount, VoterFlushCount, AsyncReplies, FrameMilliseconds int }

var (
	variants   []Variant
	mutex      sync.Mutex
	histograms = map[string]map[int64]map[int]int{}
)

func init() {
	for text := range strings.FieldsSeq(strings.ReplaceAll(os.Getenv("QUORLOG_VARIANTS"), ",", " ")) {
		var v Variant
		if _, err := fmt.Sscanf(text, "l%dv%dg%dp%da%df%d", &v.LocalRelay, &v.VoterCount, &v.GatewayFlushCount, &v.VoterFlushCount, &v.AsyncReplies, &v.FrameMilliseconds); err != nil {
			panic(err)
		}
		variants = append(variants, v)
	}
}

// GetVoterFanOut returns the number of hosts that a voter feeds.
func GetVoterFanOut() int {
	count, _ := strconv.Atoi(os.Getenv("QUORLOG_FAN_OUT"))
	return max(2, count)
}

// GetRelayCount returns the maximum number of relays.
func GetRelayCount(defaultCount int) int {
	if count, err := strconv.Atoi(os.Getenv("QUORLOG_RELAY_COUNT")); err == nil {
		return count
	} else if IsActive() {
		return math.MaxInt
	}
	return defaultCount
}

// IsActive is false if routing is unchanged.
func IsActive() bool { return len(variants) > 0 }

// GetVariant returns the variant of the current second.
func GetVariant() Variant {
	if !IsActive() {
		return Variant{1, 0, 4, 4, 0, 1}
	}
	return variants[int(time.Now().Unix())%len(variants)]
}

// RecordLatency adds a sample to hop's histogram of the second in which it began.
func RecordLatency(hop string, latency time.Duration) {
	second, bucket := time.Now().Add(-latency).Unix(), int(math.Ceil(8*math.Log2(max(1, float64(latency.Microseconds())))))
	mutex.Lock()
	defer mutex.Unlock()
	if histograms[hop] == nil {
		histograms[hop] = map[int64]map[int]int{}
	}
	if histograms[hop][second] == nil {
		histograms[hop][second] = map[int]int{}
	}
	histograms[hop][second][bucket]++
}

// PrintHistograms writes one line to standard output.
func PrintHistograms() {
	mutex.Lock()
	defer mutex.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(histograms)
}
