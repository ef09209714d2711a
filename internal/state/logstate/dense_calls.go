package logstate

import (
	"context"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// maxDenseQueriesPerCall keeps a request and a reply below 1 MiB.
const maxDenseQueriesPerCall = 1024

// RecentLog is the part of the committed log that is in memory.
type RecentLog interface {
	// IsCold reports, without I/O, whether the event at offset has left memory.
	IsCold(offset event.Offset) bool
	// ReadBatchAt waits until the event at offset is committed, and returns its batch.
	ReadBatchAt(ctx context.Context, offset event.Offset) (event.Batch, error)
}

// DenseFinder implements service.DenseOffsetFinder on any member.
type DenseFinder struct{ Caller Caller }

func encodeTopicPartition(encoder *wire.Encoder, partition service.TopicPartition) {
	encoder.PutString(partition.Topic)
	encoder.PutUvarint(uint64(partition.Index))
}

func decodeTopicPartition(decoder *wire.Decoder) service.TopicPartition {
	return service.TopicPartition{Topic: decoder.ReadAliasedString(), Index: event.Partition(min(decoder.ReadUvarint(), event.MaxPartitionCount))}
}

// FindDenseForests implements service.DenseOffsetFinder.
func (f DenseFinder) FindDenseForests(ctx context.Context, partitions []service.TopicPartition) (forests []service.DenseForest, _ error) {
	for chunk := range slices.Chunk(partitions, maxDenseQueriesPerCall) {
		request := wire.Encoder{Buffer: []byte{operationFindDenseForests}}
		for _, partition := range chunk {
			encodeTopicPartition(&request, partition)
		}
		reply, err := f.Caller.CallState(ctx, request.Buffer)
		if err != nil {
			return nil, err
		}
		decoder := wire.NewDecoder(reply)
		logStart, logEnd := event.Offset(decoder.ReadUvarint()), event.Offset(decoder.ReadUvarint())
		for range chunk {
			forests = append(forests, service.DenseForest{
				LogStart: logStart, LogEnd: logEnd, IsDense: decoder.ReadBool(), Generation: decoder.ReadUvarint(), Roots: event.DecodeDenseRoots(decoder),
			})
		}
		if err := decoder.Finish(); err != nil {
			return nil, err
		}
	}
	return forests, nil
}

// serveDenseForests takes the decoder of a request, after its operation.
func (s Server) serveDenseForests(ctx context.Context, decoder *wire.Decoder) ([]byte, error) {
	var partitions []service.TopicPartition
	for decoder.Len() > 0 && len(partitions) < maxDenseQueriesPerCall {
		partitions = append(partitions, decodeTopicPartition(decoder))
	}
	if err := decoder.Finish(); err != nil {
		return nil, problem.Convert(err, problem.InvalidRequest)
	}
	commit, err := s.Confirmer.ConfirmCommit(ctx)
	if err != nil {
		return nil, err
	}
	return s.encodeAtCommit(ctx, commit, func(machine *Machine) []byte {
		var reply wire.Encoder
		reply.PutUvarint(uint64(machine.trim.Last.EndOffset))
		reply.PutUvarint(uint64(machine.logPosition.EndOffset))
		for _, partition := range partitions {
			forest := machine.GetDenseForest(partition)
			reply.PutBool(forest.IsDense)
			reply.PutUvarint(forest.Generation)
			forest.Roots.Encode(&reply)
		}
		return reply.Buffer
	})
}

// AnswerRecentQueries implements service.DenseOffsetFinder.
func (f DenseFinder) AnswerRecentQueries(ctx context.Context, queries []*service.DenseQuery) error {
	for chunk := range slices.Chunk(queries, maxDenseQueriesPerCall) {
		request := wire.Encoder{Buffer: []byte{operationFindDenseOffsets}}
		for _, query := range chunk {
			encodeTopicPartition(&request, query.TopicPartition)
			request.PutUvarint(uint64(query.Offset))
		}
		reply, err := f.Caller.CallState(ctx, request.Buffer)
		if err != nil {
			return err
		}
		decoder := wire.NewDecoder(reply)
		for _, query := range chunk {
			if status, dense := service.DenseStatus(decoder.ReadUint8()), event.DenseOffset(decoder.ReadUvarint()); decoder.Err() == nil {
				query.Status, query.DenseOffset = status, dense
			}
		}
		if err := decoder.Finish(); err != nil {
			return err
		}
	}
	return nil
}

// serveDenseOffsets needs no confirmation of the leadership, because a committed batch never changes.
func (s Server) serveDenseOffsets(ctx context.Context, decoder *wire.Decoder) ([]byte, error) {
	var queries []*service.DenseQuery
	for decoder.Len() > 0 && len(queries) < maxDenseQueriesPerCall {
		queries = append(queries, &service.DenseQuery{TopicPartition: decodeTopicPartition(decoder), Offset: event.Offset(decoder.ReadUvarint())})
	}
	if err := decoder.Finish(); err != nil {
		return nil, problem.Convert(err, problem.InvalidRequest)
	}
	for remaining := queries; len(remaining) > 0; {
		answeredCount := 1
		if offset := remaining[0].Offset; !s.Log.IsCold(offset) {
			batch, err := s.Log.ReadBatchAt(ctx, offset)
			if err == nil {
				answeredCount, err = service.AnswerDenseQueries(remaining, batch)
			}
			if err != nil {
				return nil, err
			}
		}
		remaining = remaining[answeredCount:]
	}
	var reply wire.Encoder
	for _, query := range queries {
		reply.PutUint8(uint8(query.Status))
		reply.PutUvarint(uint64(query.DenseOffset))
	}
	return reply.Buffer, nil
}
