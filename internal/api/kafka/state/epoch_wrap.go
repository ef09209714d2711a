package kafkastate

import (
	"context"
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// librdkafka continues with epoch 0 after LastEpoch, and keeps its producer ID. Each wrap therefore counts as another producer.

const (
	// LastEpoch is Kafka's highest epoch.
	LastEpoch    = math.MaxInt16
	epochModulus = LastEpoch + 1
	// EpochEnd exceeds every sequence, and is the ClosedEnd of the LastEpoch before a wrap.
	EpochEnd Sequence = 1 << 46
	// epochsPartition is no partition's ProducerKey.Partition.
	epochsPartition = "/epochs"
)

// CountEpochWraps returns how often the epochs of producerID have wrapped before epoch, and advances the stored floor to it.
func (s Store) CountEpochWraps(ctx context.Context, producerID int64, epoch int16) (wrapCount int64, err error) {
	_, err = s.updateProducer(ctx, ProducerKey{producerID, epochsPartition}, 0, func(entry *Producer, _ bool) {
		unwrapped := unwrapNumber(Sequence(epoch), entry.Floor, epochModulus)
		entry.Floor, wrapCount = max(entry.Floor, unwrapped-unwrapped%epochFloorStep), int64(unwrapped/epochModulus)
	})
	return wrapCount, err
}

// GetWrappedID returns the ProducerKey.ID of a producer after wrapCount wraps.
func GetWrappedID(producerID, wrapCount int64) int64 {
	if wrapCount == 0 {
		return producerID
	}
	return int64(xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, uint64(producerID)), uint64(wrapCount)) >> 1)
}

// CloseEpochs fences all batches of key, from feature level 4 on.
func (s Store) CloseEpochs(ctx context.Context, key ProducerKey) error {
	if s.GetFeatureLevel() < wire.FeatureLevel4 {
		return nil
	}
	_, err := s.updateProducer(ctx, key, LastEpoch, func(entry *Producer, _ bool) { entry.ClosedEnd = EpochEnd })
	return err
}
