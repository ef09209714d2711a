package kafkaapi

import (
	"context"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
)

// A consumer with quirkMergesFetches must not get the records of one position in two responses that it may handle together.
// A gateway therefore answers without records if it has sent them itself, or if another gateway may be serving the consumer.
// A response that is delayed after it was sent is out of its reach; see journal/decisions/kafka-python-iterator.md.

// renewLeadership reports whether this member is the gateway of a consumer with quirkMergesFetches, whose Fetch may wait for wait.
func (c *connection) renewLeadership(received *request, wait time.Duration) (isLeader bool) {
	if !received.quirks.has(quirkMergesFetches) {
		return false
	}
	gateways := c.topology.getTopology().selectGateways(c.getRoutingKey(received))
	if isLeader = len(gateways) > 0 && gateways[0].name == c.Name; isLeader {
		c.handoverEnd = time.Now().Add(wait + handoverDuration)
	}
	return isLeader
}

// hasLostLeadership makes such a consumer move while it has no Fetch in flight, as a former leader in Kafka does.
// That ends after handoverDuration, because members whose views differ could send the consumer back for ever.
func (c *connection) hasLostLeadership(received *request) bool {
	hasMoved := !c.renewLeadership(received, 0) && time.Now().Before(c.handoverEnd)
	return c.checkPause(received) || hasMoved
}

// checkPause reports whether this member was paused while the Fetch waited here or in the socket, so that its topology is stale.
// It is never true for two consecutive fetches, so repeated pauses cannot starve a slow read.
func (c *connection) checkPause(received *request) bool {
	if !received.quirks.has(quirkMergesFetches) {
		return false
	}
	now := time.Now()
	pauseEnd := c.pauses.getLastPauseEnd(now)
	c.wasPaused = !c.wasPaused && pauseEnd.After(c.pauseCheckTime) && received.arrivalTime.Sub(pauseEnd) < handoverDuration
	c.pauseCheckTime = now
	return c.wasPaused
}

// checkRepeat must precede the stream's seekTo. Only the first repeat of a position can be merged with the original, because the
// consumer omits a partition while it has a response for it. The next repeat is served, so a seek costs one round trip.
func (c *connection) checkRepeat(received *request, requested kmsg.FetchRequestTopicPartition, opened *stream) {
	if !received.quirks.has(quirkMergesFetches) || received.quirks.isKafkaGo(requested) {
		return
	}
	c.iteratorWarning.Do(func() {
		c.Logger.Warn("a Kafka consumer may be kafka-python, whose iterator can repeat records if the network delays a response "+
			"while its gateway changes; read with poll", "client", c.clientHost, "client_id", truncateClientID(received.clientID))
	})
	offset := event.Offset(requested.FetchOffset)
	opened.omitsRecords = !opened.omitsRecords && offset == opened.fetchOffset && offset < opened.sentOffset
}

// pauseDetector finds the intervals of more than minPauseDuration in which the process did not run. It is safe for concurrent use.
type pauseDetector struct {
	mutex             sync.Mutex
	runTime, pauseEnd time.Time
	// pauseStart is that of an earlier pause if the process ran for less than pauseRefusalDuration in between.
	pauseStart time.Time
}

func (d *pauseDetector) getLastPauseEnd(now time.Time) time.Time {
	end, _ := d.getLastPause(now)
	return end
}

// getLastPause also records that the process runs at now, because a Fetch can resume before runProbes does.
func (d *pauseDetector) getLastPause(now time.Time) (end time.Time, duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.runTime.IsZero() && now.Sub(d.runTime) > minPauseDuration {
		if d.runTime.Sub(d.pauseEnd) >= pauseRefusalDuration {
			d.pauseStart = d.runTime
		}
		d.pauseEnd = now
	}
	if now.After(d.runTime) {
		d.runTime = now
	}
	return d.pauseEnd, d.pauseEnd.Sub(d.pauseStart)
}

func (d *pauseDetector) runProbes(ctx context.Context) {
	ticker := time.NewTicker(pauseProbeInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		d.getLastPauseEnd(time.Now())
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}
