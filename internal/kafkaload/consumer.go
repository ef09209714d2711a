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

// view is what one consumer, or all consumers of one group, have read.
type view struct {
	name        string
	startOffset int64

	mutex sync.Mutex
	// digests has one element for each offset from startOffset.
	digests         []uint64
	committedOffset int64
	redeliveryCount int
}

// position is a consumer's progress in its current assignment. Its view's mutex guards it.
type position struct {
	nextOffset int64
	// minOffset is what the group had committed when the assignment began.
	minOffset int64
}

func computeDigest(key, data []byte) uint64 { return xxh3.HashSeed(data, xxh3.Hash(key)) }

func (l *Load) addView(name string) *view {
	added := &view{name: name, startOffset: l.startOffset, committedOffset: l.startOffset}
	l.views = append(l.views, added)
	return added
}

func (v *view) getCommittedOffset() int64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.committedOffset
}

func (v *view) recordCommit(nextOffset int64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.committedOffset = max(v.committedOffset, nextOffset)
}

// addRecords permits only one kind of repetition: uncommitted events, at the start of an assignment.
func (v *view) addRecords(current *position, records []*kgo.Record) error {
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

func (l *Load) startConsumer(own *view) error {
	return l.startPolling(own, &position{nextOffset: own.startOffset}, own.name, func(*kgo.Client, context.Context, ...*kgo.Record) error { return nil })
}

func (l *Load) startGroupConsumer(shared *view, index int) error {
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
func (l *Load) startPolling(target *view, current *position, clientID string, commit func(*kgo.Client, context.Context, ...*kgo.Record) error, options ...kgo.Opt) error {
	connection, err := l.newClient(clientID, append(options, kgo.ConsumeTopics(kafkaapi.Topic), kgo.ConsumeResetOffset(kgo.NewOffset().At(l.startOffset)))...)
	if err != nil {
		return err
	}
	l.goroutines.Go(func() {
		for ; l.ctx.Err() == nil; connection.AllowRebalance() {
			records := connection.PollFetches(l.ctx).Records()
			if err := target.addRecords(current, records); err != nil {
				l.fail(err)
			} else if len(records) > 0 && commit(connection, l.ctx, records[len(records)-1]) == nil {
				target.recordCommit(records[len(records)-1].Offset + 1)
			}
		}
	})
	return nil
}
