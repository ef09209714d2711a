package kafkastate

import (
	"context"
	"math"
	"strconv"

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
}

// Unwrap returns the Sequence nearest to Floor that Kafka sends as wrapped, which is not negative.
func (p Producer) Unwrap(wrapped int32) Sequence {
	lowest := max(p.Floor-sequenceModulus/2, 0)
	return lowest + (Sequence(wrapped)-lowest)&(sequenceModulus-1)
}

// LocateBatch unwraps the first sequence of a batch, and advances the producer's entry to it.
// isFenced is true if the producer has used a later epoch.
func (s Store) LocateBatch(ctx context.Context, key ProducerKey, epoch int16, wrapped int32) (first Sequence, isFenced bool, err error) {
	entry, err := s.getEntry(ctx, producerPrefix+strconv.FormatInt(key.ID, 10)+key.Partition)
	if err != nil {
		return 0, false, err
	}
	stored, err := decodeProducer(entry.Value)
	if err != nil || epoch < stored.Epoch {
		return Sequence(wrapped), true, err
	}
	if first = Sequence(wrapped); epoch == stored.Epoch {
		first = stored.Unwrap(wrapped)
	}
	if epoch > stored.Epoch || first.GetFloor() > stored.Floor {
		_, err = s.replaceEntry(ctx, newCondition(entry), Producer{Epoch: epoch, Floor: first.GetFloor()}.encode())
	}
	return first, false, err
}

func (p Producer) encode() []byte {
	encoder := wire.Encoder{Buffer: []byte{formatVersion}}
	encoder.PutUvarint(uint64(p.Epoch))
	encoder.PutUvarint(uint64(p.Floor))
	return encoder.Buffer
}

func decodeProducer(value []byte) (Producer, error) {
	if value == nil {
		return Producer{}, nil
	}
	decoder := wire.NewDecoder(value)
	version, epoch, floor := decoder.ReadUint8(), decoder.ReadUvarint(), decoder.ReadUvarint()
	if version != formatVersion || epoch > math.MaxInt16 || floor > math.MaxInt64/2 {
		decoder.Failf("a Kafka producer's entry has version %d, epoch %d and floor %d; this release reads version %d", version, epoch, floor, formatVersion)
	}
	return Producer{Epoch: int16(epoch), Floor: Sequence(floor)}, decoder.Finish()
}
