package slowleader

import (
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// MaxPaddingBytes bounds Probe.PaddingBytes.
const MaxPaddingBytes = 1 << 20

// Probe passes between voters. It may be lost, and no safety rule depends on it.
type Probe struct {
	// From and To are implied by the connection.
	From, To raft.VoterID
	// IsUrgent selects the connection of heartbeats, and such a probe measures nothing. Other
	// probes use the connection of batches, and so wait as long as a batch would.
	IsUrgent bool
	// SentAt is from the sender's clock. Echo is the SentAt of an earlier probe of the receiver, plus the
	// time until this probe was due, or clock.Never. The receiver's round trip began then.
	SentAt, Echo clock.Instant
	// Links is what the sender has measured, indexed by raft.VoterID.
	Links [raft.MaxVoters]Link
	// HoldDown is the rest of the hold-down that the transfer at the end of HoldDownTerm began.
	HoldDownTerm event.Term
	HoldDown     time.Duration
	// An urgent probe with LoadTestBytesPerSecond requests load test LoadTestID. One with only LoadTestID is its
	// result: LoadTestDelay is the round trip to a majority at its end.
	LoadTestID             uint64
	LoadTestBytesPerSecond uint64
	LoadTestDelay          time.Duration
	// PaddingBytes is how many bytes without meaning the driver adds.
	PaddingBytes int
}

// Link is one voter's measurement of its path to another voter's process.
type Link struct {
	// Delay is the mean of the recent round trips. Timeout is the round trip that phi finds unusual.
	Delay, Timeout time.Duration
	// PauseDuration is the total of the recent times in which the other voter answered nothing.
	PauseDuration time.Duration
	// Packets counts what was recently sent on the path. LossRatio omits short bursts of loss.
	Packets   PacketCounts
	LossRatio float64
}

// PacketCounts counts TCP segments.
type PacketCounts struct{ SentCount, LostCount uint64 }

// Add adds other to the counts.
func (c *PacketCounts) Add(other PacketCounts) {
	c.SentCount, c.LostCount = c.SentCount+other.SentCount, c.LostCount+other.LostCount
}

func (c PacketCounts) getLossRatio() float64 {
	return min(1, float64(c.LostCount)/float64(max(1, c.SentCount)))
}

// Encode writes the fields from IsUrgent to LoadTestDelay in declaration order. Instants are u64 nanoseconds,
// and other numbers are varints: durations in microseconds, and LossRatio in millionths. The padding follows.
func (p *Probe) Encode(encoder *wire.Encoder) {
	putDuration := func(duration time.Duration) { encoder.PutUvarint(uint64(duration.Microseconds())) }
	encoder.PutBool(p.IsUrgent)
	encoder.PutUint64(uint64(p.SentAt))
	encoder.PutUint64(uint64(p.Echo))
	for _, link := range p.Links {
		putDuration(link.Delay)
		putDuration(link.Timeout)
		putDuration(link.PauseDuration)
		encoder.PutUvarint(link.Packets.SentCount)
		encoder.PutUvarint(link.Packets.LostCount)
		encoder.PutUvarint(uint64(math.Round(link.LossRatio * 1e6)))
	}
	encoder.PutUvarint(uint64(p.HoldDownTerm))
	putDuration(p.HoldDown)
	encoder.PutUvarint(p.LoadTestID)
	encoder.PutUvarint(p.LoadTestBytesPerSecond)
	putDuration(p.LoadTestDelay)
}

// DecodeProbe reads what Encode wrote, and the padding. It limits each duration to maxDuration.
func DecodeProbe(payload []byte) (probe Probe, err error) {
	decoder := wire.NewDecoder(payload)
	readDuration := func() time.Duration {
		return time.Duration(min(decoder.ReadUvarint(), uint64(maxDuration.Microseconds()))) * time.Microsecond
	}
	probe.IsUrgent, probe.SentAt, probe.Echo = decoder.ReadBool(), clock.Instant(decoder.ReadUint64()), clock.Instant(decoder.ReadUint64())
	for id := range probe.Links {
		probe.Links[id] = Link{
			Delay: readDuration(), Timeout: readDuration(), PauseDuration: readDuration(),
			Packets:   PacketCounts{SentCount: decoder.ReadUvarint(), LostCount: decoder.ReadUvarint()},
			LossRatio: min(1, float64(decoder.ReadUvarint())/1e6),
		}
	}
	probe.HoldDownTerm, probe.HoldDown = event.Term(decoder.ReadUvarint()), readDuration()
	probe.LoadTestID, probe.LoadTestBytesPerSecond, probe.LoadTestDelay = decoder.ReadUvarint(), decoder.ReadUvarint(), readDuration()
	probe.PaddingBytes = decoder.Len()
	return probe, decoder.Err()
}
