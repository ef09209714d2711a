package kafkaload

import (
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	sessionTimeout    = 3 * time.Second
	heartbeatInterval = 300 * time.Millisecond
)

func (l *Load) startConsumer(trace *readTrace) error {
	return l.startPolling(trace, new(assignment), trace.name, func(*kgo.Client, context.Context, ...*kgo.Record) error { return nil })
}

func (l *Load) startGroupConsumer(shared *readTrace, index int) error {
	current := new(assignment)
	return l.startPolling(shared, current, fmt.Sprint(shared.name, "-", index), (*kgo.Client).CommitRecords,
		kgo.ConsumerGroup(shared.name), kgo.Balancers(kgo.RangeBalancer()), kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(),
		kgo.SessionTimeout(sessionTimeout), kgo.RebalanceTimeout(sessionTimeout), kgo.HeartbeatInterval(heartbeatInterval),
		kgo.OnPartitionsAssigned(func(context.Context, *kgo.Client, map[string][]int32) { shared.beginAssignment(current) }))
}

// startPolling ignores the errors that franz-go reports, because it retries after each of them.
func (l *Load) startPolling(trace *readTrace, current *assignment, clientID string, commit func(*kgo.Client, context.Context, ...*kgo.Record) error, options ...kgo.Opt) error {
	connection, err := l.addClient(clientID, append(options, kgo.ConsumeTopics(trace.topic), kgo.ConsumeResetOffset(kgo.NewOffset().At(l.startOffset)))...)
	if err != nil {
		return err
	}
	l.goroutines.Go(func() {
		for ; l.ctx.Err() == nil; connection.AllowRebalance() {
			records := connection.PollFetches(l.ctx).Records()
			if err := trace.addRecords(current, records); err != nil {
				l.fail(err)
			} else if len(records) > 0 && commit(connection, l.ctx, records...) == nil {
				trace.recordCommit(records)
			}
		}
	})
	return nil
}
