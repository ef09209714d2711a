package voter

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	kafkagroup "github.com/quorlog/quorlog/internal/api/kafka/group"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

const (
	// maxReportedCursors bounds each list of a service.TrimResult.
	maxReportedCursors = 1000
	// startSearchDivisor limits each search for the partitions' starts to that fraction of the request's remaining time.
	startSearchDivisor = 3
)

// planTrim returns the record to propose, if the result has events.
func (t *tieredLog) planTrim(ctx context.Context, request service.TrimRequest, protectsAllGroups bool) (record logstate.TrimRecord, result service.TrimResult, err error) {
	commit, err := t.host.Uplink.ConfirmCommit(ctx)
	if err != nil {
		return record, result, err
	}
	offset, err := t.resolveTrimOffset(ctx, request, commit)
	if err != nil {
		return record, result, err
	}
	var previousOffset event.Offset
	if err := t.inspectState(ctx, commit, func(machine *logstate.Machine) { previousOffset = machine.GetTrim().Last.EndOffset }); err != nil {
		return record, result, err
	}
	subscriptions, runningNames, err := t.listSubscriptions(ctx, commit, request.PassCursors, protectsAllGroups)
	if err != nil {
		return record, result, err
	}
	request.PassCursors = slices.Compact(slices.Sorted(slices.Values(slices.Concat(runningNames, request.PassCursors))))
	isNamed := func(cursor service.PassedCursor) bool {
		return logstate.IsCursorNamed(cursor.Name, request.PassCursors)
	}
	result = service.TrimResult{StartOffset: previousOffset, IsDryRun: request.IsDryRun, PassedCursors: []service.PassedCursor{}, BlockingCursors: []service.PassedCursor{}}
	// Each iteration lowers offset to the first cursor that stops it.
	for offset > previousOffset {
		last, err := t.findLastBatchBefore(ctx, offset, previousOffset)
		if err != nil {
			return record, result, err
		} else if last.EndOffset <= previousOffset {
			break
		}
		var passed []service.PassedCursor
		if record, passed, err = t.completeTrimRecord(ctx, commit, logstate.TrimRecord{Last: last, NamedCursors: request.PassCursors, RunningNames: runningNames}, subscriptions); err != nil {
			return record, result, err
		}
		blocking := slices.DeleteFunc(slices.Clone(passed), isNamed)
		if len(blocking) == 0 {
			result.StartOffset, result.PassedCursors = last.EndOffset, append(result.PassedCursors, passed[:min(len(passed), maxReportedCursors)]...)
			break
		}
		if offset = blocking[0].NextOffset; len(result.BlockingCursors) == 0 {
			result.BlockingCursors = blocking[:min(len(blocking), maxReportedCursors)]
		}
	}
	result.EventCount, result.ByteCount = uint64(result.StartOffset-previousOffset), t.estimateTrimmedBytes(ctx, previousOffset, result.StartOffset)
	return record, result, nil
}

// completeTrimRecord adds the partitions' starts to draft, and lists the cursors that it passes.
// The record has only the subscriptions of groups that it names, or whose cursors it names, because a group that joins meanwhile might as well have joined after the trim.
func (t *tieredLog) completeTrimRecord(ctx context.Context, commit event.LogPosition, draft logstate.TrimRecord, subscriptions []logstate.Subscription,
) (record logstate.TrimRecord, passed []service.PassedCursor, err error) {
	draft.Subscriptions = slices.DeleteFunc(slices.Clone(subscriptions), func(subscription logstate.Subscription) bool {
		return len(logstate.ListGroupNames(draft.NamedCursors, subscription.Group)) == 0
	})
	var search *logstate.StartSearch
	if err := t.inspectState(ctx, commit, func(machine *logstate.Machine) { search = machine.NewStartSearch(draft) }); err != nil {
		return record, nil, err
	}
	timeout := service.DefaultTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
	}
	record = search.CompleteRecord(ctx, t.consensus.log.ReadForLookup, timeout/startSearchDivisor)
	checked := record
	checked.Subscriptions = subscriptions
	err = t.inspectState(ctx, commit, func(machine *logstate.Machine) { passed = machine.ListPassedCursors(checked) })
	return record, passed, err
}

// listSubscriptions returns the topics of the running Kafka groups. Unless includesAllGroups, it omits those with a random ID and no offset.
// runningNames are the next logstate.TrimRecord.RunningNames: those of the previous trim and of requestedNames that belong to a running group without an offset.
func (t *tieredLog) listSubscriptions(ctx context.Context, commit event.LogPosition, requestedNames []string, includesAllGroups bool,
) (subscriptions []logstate.Subscription, runningNames []string, _ error) {
	var entries []service.StateEntry
	var hasOffsets map[string]bool
	var previous logstate.TrimRecord
	if err := t.inspectState(ctx, commit, func(machine *logstate.Machine) {
		entries, hasOffsets, previous = machine.List(logstate.KafkaGroupPrefix), machine.ListGroupsWithOffsets(), machine.GetTrimRecord()
	}); err != nil {
		return nil, nil, err
	}
	names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(previous.RunningNames, requestedNames))))
	for _, entry := range entries {
		group := strings.TrimPrefix(entry.Key, logstate.KafkaGroupPrefix)
		if !hasOffsets[group] {
			runningNames = append(runningNames, logstate.ListGroupNames(names, group)...)
			if !includesAllGroups && isRandomGroupID(group) {
				continue
			}
		}
		topics, err := kafkagroup.ListSubscribedTopics(entry)
		if err != nil {
			return nil, nil, fmt.Errorf("read the subscriptions of the Kafka group %q: %w", group, err)
		}
		for _, topic := range topics {
			subscriptions = append(subscriptions, logstate.Subscription{Group: group, Topic: topic})
		}
	}
	return subscriptions, runningNames, nil
}

var (
	consoleGroupID = regexp.MustCompile(`^console-consumer-[0-9]+$`)
	hexWord        = regexp.MustCompile(`\b[0-9a-f]{8,}\b`)
	mixedHexDigits = regexp.MustCompile(`[0-9][a-f]+[0-9]|[a-f][0-9]+[a-f]`)
)

// isRandomGroupID reports whether group has a part that no person would choose. It is stricter than logstate.GetCursorPattern,
// because a false result only stops the retention with a warning, and a true one lets it remove unread records.
func isRandomGroupID(group string) bool {
	words := hexWord.FindAllString(strings.ReplaceAll(strings.ToLower(group), "_", "-"), -1)
	return consoleGroupID.MatchString(group) || slices.ContainsFunc(words, mixedHexDigits.MatchString)
}

// inspectState calls inspect once this voter's state covers commit.
func (t *tieredLog) inspectState(ctx context.Context, commit event.LogPosition, inspect func(*logstate.Machine)) error {
	if t.consensus.state.WaitUntil(ctx, func(machine *logstate.Machine) (isCurrent bool) {
		if isCurrent = machine.LogPosition().Index >= commit.Index; isCurrent {
			inspect(machine)
		}
		return isCurrent
	}) != nil {
		return problem.Errorf(problem.Lagging, "this voter has not reached batch %d; retry, or use another voter", commit.Index)
	}
	return nil
}
