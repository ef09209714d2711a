package kafkastate

import (
	"context"
	"errors"
	"math"
	"math/bits"
	"strconv"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Sequence numbers the records of one producer epoch from 0. Kafka's sequences are these modulo 2^31.
type Sequence int64

const sequenceModulus = 1 << 31

// Wrap returns the sequence as Kafka sends it.
func (s Sequence) Wrap() int32 { return int32(s % sequenceModulus) }

// GetFloor rounds the sequence down to what a Producer stores.
func (s Sequence) GetFloor() Sequence { return s - s%floorStep }

// ProducerKey identifies one series of sequences. Kafka producers have one for each partition.
type ProducerKey struct {
	ID int64
	// Partition is empty, or starts with a slash.
	Partition string
}

// Producer is the stored state of an idempotent producer. Most keep the zero value, which has no entry.
type Producer struct {
	Epoch int16
	// Floor is stored before any batch that starts at or above it is appended.
	Floor Sequence
	// ReusedEnd, unless 0, is the sequence after a rejected batch whose request ID is stored with other records.
	ReusedEnd Sequence
	// MaxRecordCount is a power of two that is stored before a batch above defaultMaxRecordCount is appended, or 0.
	MaxRecordCount int
	// ClosedEnd, unless 0, is the first sequence of a batch that names no predecessor. It is stored before that batch, and fences all earlier ones.
	ClosedEnd Sequence
	// FenceUnixSeconds, unless 0, is when Epoch or ClosedEnd last rose. It delays the eviction.
	FenceUnixSeconds int64
}

// Unwrap returns the Sequence nearest to Floor that Kafka sends as wrapped, which is not negative.
func (p Producer) Unwrap(wrapped int32) Sequence {
	return unwrapNumber(Sequence(wrapped), p.Floor, sequenceModulus)
}

// unwrapNumber takes a modulus that is a power of two.
func unwrapNumber(wrapped, floor, modulus Sequence) Sequence {
	lowest := max(floor-modulus/2, 0)
	return lowest + (wrapped-lowest)&(modulus-1)
}

// BatchHeader is what LocateBatch needs of a batch.
type BatchHeader struct {
	Epoch int16
	// First is the first sequence as Kafka sends it, unless IsUnwrapped.
	First       Sequence
	IsUnwrapped bool
	// RecordCount, unless 0, raises the entry's MaxRecordCount.
	RecordCount int
	// ClosesEarlierSequences raises the entry's ClosedEnd to this batch, from feature level 4 on.
	ClosesEarlierSequences bool
}

// Location is the result of LocateBatch.
type Location struct {
	First Sequence
	// IsFenced means that the producer has used a later epoch, or that the batch is before its ClosedEnd.
	IsFenced bool
	// FollowsReuse means that the preceding batch was rejected, although a batch with its last sequence is stored.
	FollowsReuse bool
	// MaxRecordCount is at least the RecordCount of this batch and of the epoch's earlier ones.
	MaxRecordCount int
}

// LocateBatch unwraps the first sequence of a batch, and advances the producer's entry to it.
func (s Store) LocateBatch(ctx context.Context, key ProducerKey, header BatchHeader) (Location, error) {
	var located Location
	isFenced, err := s.updateProducer(ctx, key, header.Epoch, func(entry *Producer, isNewEpoch bool) {
		if located.First = header.First; !isNewEpoch && !header.IsUnwrapped {
			located.First = entry.Unwrap(header.First.Wrap())
		}
		if header.ClosesEarlierSequences && s.GetFeatureLevel() >= wire.FeatureLevel4 {
			entry.ClosedEnd = max(entry.ClosedEnd, located.First)
		}
		located.IsFenced = located.First < entry.ClosedEnd
		entry.Floor = max(entry.Floor, located.First.GetFloor())
		if header.RecordCount > defaultMaxRecordCount {
			entry.MaxRecordCount = max(entry.MaxRecordCount, 1<<bits.Len(uint(header.RecordCount-1)))
		}
		// The producer has returned to an earlier sequence. If it reuses one again, that is recorded again.
		if located.First < entry.ReusedEnd {
			entry.ReusedEnd = 0
		}
		located.FollowsReuse = entry.ReusedEnd > 0 && entry.ReusedEnd == located.First
		located.MaxRecordCount = max(entry.MaxRecordCount, defaultMaxRecordCount)
	})
	if isFenced {
		located = Location{First: header.First, IsFenced: true, MaxRecordCount: header.RecordCount}
	}
	return located, err
}

// RecordReuse sets the producer's ReusedEnd.
func (s Store) RecordReuse(ctx context.Context, key ProducerKey, epoch int16, end Sequence) error {
	_, err := s.updateProducer(ctx, key, epoch, func(entry *Producer, _ bool) { entry.ReusedEnd = end })
	return err
}

// updateProducer stores the changes of update, which it may call several times. If the producer has used a later epoch, it stores nothing.
func (s Store) updateProducer(ctx context.Context, key ProducerKey, epoch int16, update func(entry *Producer, isNewEpoch bool)) (isFenced bool, err error) {
	// A conflict with another gateway must not reach the client, because kafkajs then sends the request's other batches again.
	for range maxUpdateAttempts {
		if isFenced, err = s.tryUpdateProducer(ctx, key, epoch, update); !errors.Is(err, problem.VersionConflict) {
			break
		}
	}
	return isFenced, err
}

func (s Store) tryUpdateProducer(ctx context.Context, key ProducerKey, epoch int16, update func(entry *Producer, isNewEpoch bool)) (isFenced bool, err error) {
	entry, err := s.getEntry(ctx, GetProducerEntryKey(strconv.FormatInt(key.ID, 10)+key.Partition))
	if err != nil {
		return false, err
	}
	stored, err := decodeProducer(entry.Value)
	if err != nil || epoch < stored.Epoch {
		return err == nil, err
	}
	updated := stored
	if epoch > stored.Epoch {
		updated = Producer{Epoch: epoch}
	}
	update(&updated, epoch > stored.Epoch)
	if updated.needsExtendedFormat() && !stored.needsExtendedFormat() && s.GetFeatureLevel() < wire.FeatureLevel3 {
		updated.ReusedEnd, updated.MaxRecordCount = 0, 0
	}
	if (updated.Epoch > stored.Epoch || updated.ClosedEnd > stored.ClosedEnd) && s.GetFeatureLevel() >= wire.FeatureLevel5 {
		updated.FenceUnixSeconds = time.Now().Unix()
	}
	if updated != stored {
		_, err = s.replaceEntry(ctx, newCondition(entry), updated.encode())
	}
	return false, err
}

// GetProducerEntryKey takes event.GetKafkaProducerName.
func GetProducerEntryKey(producerName string) string { return producerPrefix + producerName }

// GetSequenceStart returns the lowest event.KafkaSequences.First that the producer's entry does not fence.
// That is 0 for an absent entry, and for an invalid one, whose batches LocateBatch refuses.
func GetSequenceStart(entry service.StateEntry) int64 {
	decoded, err := decodeProducer(entry.Value)
	if err != nil {
		return 0
	}
	return event.GetKafkaEpochStart(decoded.Epoch) + int64(decoded.ClosedEnd)
}

func (p Producer) needsExtendedFormat() bool {
	return p.ReusedEnd != 0 || p.MaxRecordCount != 0 || p.ClosedEnd != 0 || p.FenceUnixSeconds != 0
}

func (p Producer) encode() []byte {
	encoder := wire.Encoder{Buffer: []byte{formatVersion}}
	encoder.PutUvarint(uint64(p.Epoch))
	encoder.PutUvarint(uint64(p.Floor))
	if p.needsExtendedFormat() {
		encoder.Buffer[0] = extendedProducerVersion
		encoder.PutUvarint(uint64(p.ReusedEnd))
		encoder.PutUvarint(uint64(p.MaxRecordCount))
	}
	if p.ClosedEnd != 0 || p.FenceUnixSeconds != 0 {
		encoder.Buffer[0] = closedProducerVersion
		encoder.PutUvarint(uint64(p.ClosedEnd))
	}
	if p.FenceUnixSeconds != 0 {
		encoder.Buffer[0] = timedProducerVersion
		encoder.PutUvarint(uint64(p.FenceUnixSeconds))
	}
	return encoder.Buffer
}

func decodeProducer(value []byte) (Producer, error) {
	if value == nil {
		return Producer{}, nil
	}
	decoder := wire.NewDecoder(value)
	version, epoch, floor := decoder.ReadUint8(), decoder.ReadUvarint(), decoder.ReadUvarint()
	if version < formatVersion || version > timedProducerVersion || epoch > math.MaxInt16 || floor > math.MaxInt64/2 {
		decoder.Failf("a Kafka producer's entry has version %d, epoch %d and floor %d; this release reads versions %d to %d", version, epoch, floor, formatVersion, timedProducerVersion)
	}
	decoded := Producer{Epoch: int16(epoch), Floor: Sequence(floor)}
	if version >= extendedProducerVersion {
		reusedEnd, maxRecordCount := decoder.ReadUvarint(), decoder.ReadUvarint()
		decoded.ReusedEnd, decoded.MaxRecordCount = Sequence(reusedEnd), int(maxRecordCount)
		if version >= closedProducerVersion {
			if decoded.ClosedEnd = Sequence(decoder.ReadUvarint()); decoded.ClosedEnd < 0 || decoded.ClosedEnd == 0 && version == closedProducerVersion {
				decoder.Failf("a Kafka producer's entry of version %d has the closed end %d", version, decoded.ClosedEnd)
			}
		}
		if version == timedProducerVersion {
			if decoded.FenceUnixSeconds = int64(decoder.ReadUvarint()); decoded.FenceUnixSeconds <= 0 {
				decoder.Failf("a Kafka producer's entry of version %d has the fence time %d", version, decoded.FenceUnixSeconds)
			}
		}
		if !decoded.needsExtendedFormat() || reusedEnd > math.MaxInt64/2 || maxRecordCount > event.MaxKafkaAppendEvents {
			decoder.Failf("a Kafka producer's entry of version %d has the reused end %d and the maximum record count %d", version, reusedEnd, maxRecordCount)
		}
	}
	return decoded, decoder.Finish()
}
