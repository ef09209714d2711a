package sim

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/detect/slowleader"
)

const (
	// A message has one chance of loss for each tcpSegmentBytes.
	tcpSegmentBytes = 1448
	// minRetransmissionTimeout is that of Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
	// maxRetransmissionCount stands for the redial that replaces a connection without progress.
	maxRetransmissionCount = 4
)

// stream is one direction of a TCP connection. It delivers in order, so later messages wait behind a lost one.
type stream struct {
	inFlight []streamMessage
	// packets counts the segments since the sender last read it.
	packets slowleader.PacketCounts
}

type streamMessage struct {
	arrivalAt clock.Instant
	// isLost is true while arrivalAt depends on a retransmission timeout.
	isLost  bool
	deliver func()
}

// sendOnStream models two kinds of recovery. The sender learns of a loss one round trip after any
// later segment that arrives, as with RACK, and otherwise by a timeout that doubles.
func (n *network) sendOnStream(path route, payloadBytes int, transitTime time.Duration, deliveryRatio float64, deliver func()) {
	c, s := n.cluster, &n.streams[path.from.index][path.to.index][path.channel]
	added := streamMessage{arrivalAt: c.now.Add(transitTime), deliver: deliver}
	segmentCount := 1 + payloadBytes/tcpSegmentBytes
	s.packets.SentCount += uint64(segmentCount)
	if deliveryRatio < 1 {
		roundTrip := transitTime + n.getMeanDelay(path.reverse())
		for range segmentCount {
			if !c.drawChance(deliveryRatio) {
				added.isLost = true
				s.packets.LostCount++
			}
		}
		for count := 0; added.isLost && count < maxRetransmissionCount && (count == 0 || !c.drawChance(deliveryRatio)); count++ {
			added.arrivalAt = added.arrivalAt.Add((roundTrip + minRetransmissionTimeout) << count)
		}
		for i := range s.inFlight {
			if lost := &s.inFlight[i]; lost.isLost && !added.isLost && c.drawChance(deliveryRatio) {
				lost.isLost, lost.arrivalAt = false, min(lost.arrivalAt, added.arrivalAt.Add(roundTrip))
				s.scheduleDelivery(c, lost.arrivalAt)
			}
		}
	}
	s.inFlight = append(s.inFlight, added)
	s.scheduleDelivery(c, added.arrivalAt)
}

func (s *stream) scheduleDelivery(c *cluster, arrivalAt clock.Instant) {
	c.schedule(max(arrivalAt.Sub(c.now), 0), func() {
		for len(s.inFlight) > 0 && s.inFlight[0].arrivalAt <= c.now {
			deliver := s.inFlight[0].deliver
			s.inFlight[0], s.inFlight = streamMessage{}, s.inFlight[1:]
			deliver()
		}
	})
}
