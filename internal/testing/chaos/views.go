package chaos

import (
	"bytes"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

// The figures of gossip. They come from the members' logs, because polling 635 member lists
// would load the cluster and take longer than the times to be measured.
const (
	figureFalseSuspicions = "false_suspicion_count"
	figureFalseDeaths     = "false_death_count"
	// figureDetection is the time until 99% of the other members list all failed members as dead.
	figureDetection = "listed_dead_p99_ms"
	figureMerge     = "view_merge_ms"
	figureJoin      = "join_ms"
)

// verdictSpread is the time within which several members' reports count as one verdict.
const verdictSpread = 2 * time.Second

// viewChange is a change of peer's state in the member list of observer.
type viewChange struct {
	time           time.Time
	observer, peer string
	state          service.Liveness
}

func parseViewChanges(observer string, log []byte, start, end time.Time) (changes []viewChange) {
	for line := range bytes.Lines(log) {
		if !bytes.Contains(line, []byte(`msg="member state changed"`)) {
			continue
		}
		getField := func(prefix string) string {
			_, suffix, _ := bytes.Cut(line, []byte(prefix))
			value, _, _ := bytes.Cut(suffix, []byte(" "))
			return string(value)
		}
		if loggedAt, err := time.Parse(time.RFC3339, getField("time=")); err == nil && !loggedAt.Before(start.Truncate(time.Millisecond)) && loggedAt.Before(end) {
			changes = append(changes, viewChange{loggedAt, observer, getField(" peer="), service.Liveness(getField(" state="))})
		}
	}
	return changes
}

// readViewChanges returns the changes in [start, end), in order.
func (r *run) readViewChanges(start, end time.Time) (changes []viewChange, err error) {
	for _, member := range r.cluster.ListMembers() {
		log, err := os.ReadFile(member.LogFile)
		if err != nil {
			return nil, err
		}
		changes = append(changes, parseViewChanges(member.Name, log, start, end)...)
	}
	slices.SortFunc(changes, func(a, b viewChange) int { return a.time.Compare(b.time) })
	return changes, nil
}

// countFalseVerdicts counts how often a healthy member was given state by other healthy members.
func countFalseVerdicts(changes []viewChange, faults []FaultInterval, state service.Liveness) (count Figure) {
	hasFailed := map[string]bool{}
	for _, interval := range faults {
		for _, name := range interval.Members {
			hasFailed[name] = hasFailed[name] || !interval.keepsMembersAlive
		}
	}
	verdictTimes := map[string]time.Time{}
	for _, change := range changes {
		if change.state == state && !hasFailed[change.peer] && !hasFailed[change.observer] && change.time.Sub(verdictTimes[change.peer]) > verdictSpread {
			verdictTimes[change.peer] = change.time
			count++
		}
	}
	return count
}

// measureDetection adds figureDetection, counted from this step; of several, the longest.
// It needs Scenario.logsViews.
func measureDetection(member selector) step {
	return func(r *run) error {
		start, names := time.Now(), member(r)
		r.addMeasurement(func(observed *observations) {
			// An observer's delay is the time until it has listed every one of names as dead.
			listedNames, delays := map[string][]string{}, map[string]time.Duration{}
			for _, change := range observed.viewChanges {
				if listed := listedNames[change.observer]; change.state == service.Dead && change.time.After(start) && slices.Contains(names, change.peer) && !slices.Contains(listed, change.peer) {
					if listedNames[change.observer] = append(listed, change.peer); len(listed)+1 == len(names) {
						delays[change.observer] = change.time.Sub(start)
					}
				}
			}
			detection := Figure(math.Inf(1))
			if requiredCount := int(math.Ceil(0.99 * float64(r.result.MemberCount-len(names)))); len(delays) >= requiredCount {
				detection = convertToMilliseconds(slices.Sorted(maps.Values(delays))[requiredCount-1])
			}
			r.result.Figures[figureDetection] = max(r.result.Figures[figureDetection], detection)
		})
		return nil
	}
}

// measureConvergence waits until every member lists all as alive, and adds the time from this
// step to the last change that this took. It needs Scenario.logsViews.
func measureConvergence(figure string) step {
	return func(r *run) error {
		start := time.Now()
		if err := expectReadyCluster(r); err != nil {
			return err
		}
		end := time.Now()
		r.addMeasurement(func(observed *observations) {
			var delay time.Duration
			for _, change := range observed.viewChanges {
				if change.state == service.Alive && change.time.Before(end) {
					delay = max(delay, change.time.Sub(start))
				}
			}
			r.result.Figures[figure] = convertToMilliseconds(delay)
		})
		return nil
	}
}
