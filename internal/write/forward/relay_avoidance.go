package forward

import (
	"maps"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// RelayAvoidance lists the relays that stayed unusable. Gossip removes a dead one only later, and a
// slow one never. The zero value avoids none.
type RelayAvoidance struct {
	// relayName has been unusable since unusableSince, which may be clock.Never.
	relayName     string
	unusableSince clock.Instant
	periods       map[string]avoidancePeriod
}

type avoidancePeriod struct {
	end      clock.Instant
	duration time.Duration
}

// ObserveRelay records the selected relay's state, and returns the sorted names to avoid. relayName may be empty.
func (r *RelayAvoidance) ObserveRelay(now clock.Instant, relayName string, isUsable bool) (avoidedNames []string) {
	switch {
	case isUsable || relayName == "":
		r.unusableSince = clock.Never
	case relayName != r.relayName || r.unusableSince == clock.Never:
		r.unusableSince = now
	case now.Sub(r.unusableSince) >= relayReplacementDelay:
		if r.periods == nil {
			r.periods = map[string]avoidancePeriod{}
		}
		duration := avoidanceBackoff.GetDelay(r.periods[relayName].duration)
		r.periods[relayName], r.unusableSince = avoidancePeriod{now.Add(duration), duration}, clock.Never
	}
	r.relayName = relayName
	maps.DeleteFunc(r.periods, func(_ string, period avoidancePeriod) bool { return now.Sub(period.end) > avoidanceBackoff.Max })
	for name, period := range r.periods {
		if now < period.end {
			avoidedNames = append(avoidedNames, name)
		}
	}
	slices.Sort(avoidedNames)
	return avoidedNames
}
