package kafkaload

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/kafkaapi"
)

const (
	sessionTimeout    = 3 * time.Second
	heartbeatInterval = 300 * time.Millisecond
	// unknownOffset is the position of a consumer that has not read since its assignment.
	unknownOffset = -1
)

// readHistory is what one consumer, or all consumers of one group, have read.
type readHistory struct {
	name        string
	startOffset int64

	mutex sync.Mutex
	// digests has one element for each offset from startOffset.
	digests         []uint64
	committedOffset int64
	redeliveryCount int
}

// position is a consumer's progress in its current assignment. Its readHistory's mutex guards it.
type position struct {
	nextOffset int64
	// minOffset is what the group had committed when the assignment began.
	minOffset int64
}

func computeDigest(key, data []byte) uint64 { return xxh3.HashSeed(data, xxh3.Hash(key)) }

func (l *Load) addHistory(name string) *readHistory {
	added := &readHistory{name: name, startOffset: l.startOffset, committedOffset: l.startOffset}
	l.histories = append(l.histories, added)
	return added
}

func (v *readHistory) getCommittedOffset() int64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.committedOffset
}

func (v *readHistory) recordCommit(nextOffset int64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.committedOffset = max(v.committedOffset, nextOffset)
}

// addRecords permits only one kind of repetition: uncommitted events, at the start of an assignment.
func (v *readHistory) addRecords(current *position, records []*kgo.Record) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, record := range records {
		index, digest := int(record.Offset-v.startOffset), computeDigest(record.Key, record.Value)
		switch {
		case current.nextOffset != unknownOffset && record.Offset != current.nextOffset:
			return fmt.Errorf("%s read offset %d, expected %d", v.name, record.Offset, current.nextOffset)
		case record.Offset < current.minOffset || index > len(v.digests):
			return fmt.Errorf("%s resumed at offset %d, expected %d to %d", v.name, record.Offset, current.minOffset, v.startOffset+int64(len(v.digests)))
		case index == len(v.digests):
			v.digests = append(v.digests, digest)
		case v.digests[index] != digest:
			return fmt.Errorf("%s read two different events at offset %d", v.name, record.Offset)
		default:
			v.redeliveryCount++
		}
		current.nextOffset = record.Offset + 1
	}
	return nil
}

func (l *Load) startConsumer(history *readHistory) error {
	return l.startPolling(history, &position{nextOffset: history.startOffset}, history.name, func(*kgo.Client, context.Context, ...*kgo.Record) error { return nil })
}

func (l *Load) startGroupConsumer(shared *readHistory, index int) error {
	current := new(position)
	return l.startPolling(shared, current, fmt.Sprint(shared.name, "-", index), (*kgo.Client).CommitRecords,
		kgo.ConsumerGroup(shared.name), kgo.Balancers(kgo.RangeBalancer()), kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(),
		kgo.SessionTimeout(sessionTimeout), kgo.RebalanceTimeout(sessionTimeout), kgo.HeartbeatInterval(heartbeatInterval),
		kgo.OnPartitionsAssigned(func(context.Context, *kgo.Client, map[string][]int32) {
			shared.mutex.Lock()
			defer shared.mutex.Unlock()
			*current = position{nextOffset: unknownOffset, minOffset: shared.committedOffset}
		}))
}

// startPolling ignores the errors that franz-go reports, because it retries after each of them.
func (l *Load) startPolling(history *readHistory, current *position, clientID string, commit func(*kgo.Client, context.Context, ...*kgo.Record) error, options ...kgo.Opt) error {
	connection, err := l.addClient(clientID, append(options, kgo.ConsumeTopics(kafkaapi.Topic), kgo.ConsumeResetOffset(kgo.NewOffset().At(l.startOffset)))...)
	if err != nil {
		return err
	}
	l.goroutines.Go(func() {
		for ; l.ctx.Err() == nil; connection.AllowRebalance() {
			records := connection.PollFetches(l.ctx).Records()
			if err := history.addRecords(current, records); err != nil {
				l.fail(err)
			} else if len(records) > 0 && commit(connection, l.ctx, records[len(records)-1]) == nil {
				history.recordCommit(records[len(records)-1].Offset + 1)
			}
		}
	})
	return nil
}
