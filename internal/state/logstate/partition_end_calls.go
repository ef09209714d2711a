package logstate

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// maxTopicsPerCall keeps a reply near 1 MiB at most.
const maxTopicsPerCall = 256

// EndFinder implements service.PartitionEndFinder on any member.
type EndFinder struct {
	Uplink          Uplink
	GetFeatureLevel func() wire.FeatureLevel
}

// FindPartitionEnds implements service.PartitionEndFinder.
func (f EndFinder) FindPartitionEnds(ctx context.Context, topics []string) (results []service.TopicEnds, err error) {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	// A leader of wire version 3 refuses the call. The level had then not risen before commit, so no later CountedFrom is below that.
	var commit event.LogPosition
	mayBeRefused := f.GetFeatureLevel() < wire.FeatureLevel4
	if mayBeRefused {
		if commit, err = f.Uplink.ConfirmCommit(ctx); err != nil {
			return nil, err
		}
	}
	for names := range slices.Chunk(topics, maxTopicsPerCall) {
		found, err := f.callLeader(ctx, names)
		if mayBeRefused && errors.Is(err, problem.InvalidRequest) {
			return slices.Repeat([]service.TopicEnds{{LogEnd: commit.EndOffset, CountedFrom: commit.EndOffset}}, len(topics)), nil
		} else if err != nil {
			return nil, err
		}
		results = append(results, found...)
	}
	return results, nil
}

func (f EndFinder) callLeader(ctx context.Context, names []string) (results []service.TopicEnds, err error) {
	request := wire.Encoder{Buffer: []byte{operationFindPartitionEnds}}
	for _, name := range names {
		request.PutString(name)
	}
	reply, err := f.Uplink.CallState(ctx, request.Buffer)
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(reply)
	logEnd, logStart := event.Offset(decoder.ReadUvarint()), event.Offset(decoder.ReadUvarint())
	for i := range names {
		results = append(results, decodeTopicEnds(decoder, logEnd))
		results[i].LogStart = logStart
	}
	for i := 0; i < len(results) && decoder.Len() > 0; i++ {
		results[i].HasStatedStarts = decoder.ReadBool()
	}
	return results, decoder.Finish()
}

// servePartitionEnds takes the decoder of a request, after its operation.
func (s Server) servePartitionEnds(ctx context.Context, decoder *wire.Decoder) ([]byte, error) {
	var names []string
	for decoder.Len() > 0 && len(names) < maxTopicsPerCall {
		names = append(names, decoder.ReadAliasedString())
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
		reply.PutUvarint(uint64(machine.LogPosition().EndOffset))
		reply.PutUvarint(uint64(machine.trim.Last.EndOffset))
		for _, name := range names {
			encodeTopicEnds(&reply, machine.GetTopicEnds(name))
		}
		for i := 0; i < len(names) && machine.featureLevel >= wire.FeatureLevel5; i++ {
			reply.PutBool(machine.GetTopicEnds(names[i]).HasStatedStarts)
		}
		return reply.Buffer
	})
}

// FindPartitionCount implements event.UnencodedBatch.FindPartitionCount. It returns 0 rather than wait for the replica's
// mutex, which is held while a snapshot is encoded.
func (r *Replica) FindPartitionCount(topic string) int {
	if count, exists := r.partitionCounts.Load(topic); exists {
		return count.(int)
	}
	if !r.mutex.TryLock() {
		return 0
	}
	defer r.mutex.Unlock()
	ends := r.machine.topicEnds[topic]
	if ends == nil {
		return 0
	}
	r.partitionCounts.Store(strings.Clone(topic), ends.partitionCount)
	return ends.partitionCount
}

// FindPartitionEnds is service.PartitionEndFinder for this voter's own copy, which may be stale. It never fails.
func (r *Replica) FindPartitionEnds(_ context.Context, topics []string) (results []service.TopicEnds, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, name := range topics {
		ends := r.machine.GetTopicEnds(name)
		ends.Partitions = slices.Clone(ends.Partitions)
		results = append(results, ends)
	}
	return results, nil
}
