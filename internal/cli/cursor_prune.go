package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/client"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

func newCursorPruneCommand() *cobra.Command {
	var pattern string
	var isConfirmed bool
	command := newCursorCommand("prune OFFSET|TIME|end", "List or delete the cursors that are not beyond a position", cobra.ExactArgs(1),
		func(command *cobra.Command, cluster *client.Client, arguments []string) error {
			if command.Flags().Changed("pattern") && pattern == "" {
				return errors.New("--pattern is empty; omit it to select cursors of every name")
			}
			position, err := resolvePosition(command, cluster, arguments[0])
			if err != nil {
				return err
			}
			cursors, err := cluster.ListCursors(command.Context(), "")
			if err != nil {
				return err
			}
			// A running Kafka group does not move its cursor of an idle partition.
			isActiveGroup := map[string]bool{}
			var highestVersion event.Index
			for _, cursor := range cursors {
				highestVersion = max(highestVersion, cursor.Version)
				// On an idle log, the cursors of running readers are at every recent time.
				parsed := kafkastate.ParseCursorName(cursor.Name)
				isAtLogEnd := cursor.Lag == 0 && parsed.Topic == event.WholeLogTopic // omitCaughtUpGroups covers the partitions.
				if cursor.HasConsumers || cursor.NextOffset > position || (isAtLogEnd || cursor.MovesWithAppends) && arguments[0] != "end" {
					isActiveGroup[parsed.Group] = true
				}
			}
			cursors = slices.DeleteFunc(cursors, func(cursor client.CursorStatus) bool {
				return isActiveGroup[kafkastate.ParseCursorName(cursor.Name).Group] || pattern != "" && logstate.GetCursorPattern(cursor.Name) != pattern
			})
			if arguments[0] != "end" {
				if cursors, err = omitCaughtUpGroups(command.Context(), cluster, cursors, position); err != nil {
					return err
				}
				if cursors, err = omitRenewedCursors(command.Context(), cluster, cursors, highestVersion); err != nil {
					return err
				}
			}
			if isConfirmed {
				return deleteUnchangedCursors(command, cluster, cursors)
			}
			if err := printCursors(command.OutOrStdout(), cursors); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "\nPass --yes to delete %s.\n", formatCount(len(cursors), "cursor"))
			return err
		})
	command.Flags().StringVar(&pattern, "pattern", "", "only cursors with this name `PATTERN`, as a warning of quorlog status prints it")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "delete the cursors instead of listing them")
	return command
}

// omitRenewedCursors removes the cursors that change within cursorRenewalTimeout, as those of a running `tail --save-on-read` do,
// and all others of their Kafka groups. It also removes the groups that have gained consumers.
func omitRenewedCursors(ctx context.Context, cluster *client.Client, cursors []client.CursorStatus, highestListedVersion event.Index) ([]client.CursorStatus, error) {
	if len(cursors) == 0 {
		return cursors, nil
	}
	notify.Sleep(ctx, cursorRenewalTimeout)
	currentCursors, err := cluster.ListCursors(ctx, "")
	if err != nil {
		return nil, err
	}
	versions := make(map[string]event.Index, len(currentCursors))
	isActiveGroup := map[string]bool{}
	for _, cursor := range currentCursors {
		if versions[cursor.Name] = cursor.Version; cursor.HasConsumers || cursor.Version > highestListedVersion {
			isActiveGroup[kafkastate.ParseCursorName(cursor.Name).Group] = true
		}
	}
	return slices.DeleteFunc(cursors, func(cursor client.CursorStatus) bool {
		return versions[cursor.Name] != cursor.Version || isActiveGroup[kafkastate.ParseCursorName(cursor.Name).Group]
	}), nil
}

// omitCaughtUpGroups removes the cursors of each Kafka group with a topic in which the group's partitions have no record between
// its highest cursor there and position. A running consumer has such cursors, also if it never joins its group.
func omitCaughtUpGroups(ctx context.Context, cluster *client.Client, cursors []client.CursorStatus, position client.Offset) ([]client.CursorStatus, error) {
	type groupTopic struct{ group, topic string }
	highestOffsets, partitions := map[groupTopic]client.Offset{}, map[groupTopic][]event.Partition{}
	hasLag := map[groupTopic]bool{}
	for _, cursor := range cursors {
		if parsed := kafkastate.ParseCursorName(cursor.Name); parsed.Topic != event.WholeLogTopic {
			key := groupTopic{parsed.Group, parsed.Topic}
			hasLag[key] = hasLag[key] || cursor.Lag > 0
			highestOffsets[key], partitions[key] = max(highestOffsets[key], cursor.NextOffset), append(partitions[key], event.Partition(parsed.Partition))
		}
	}
	// Groups that read the same partitions share a search.
	searches, isCaughtUp := map[string][]groupTopic{}, map[string]bool{}
	for key, indexes := range partitions {
		// A member of v0.4.0 would report the idle partitions of such a group as trimmed.
		if !hasLag[key] {
			isCaughtUp[key.group] = true
			continue
		}
		slices.Sort(indexes)
		searchKey := fmt.Sprint(key.topic, indexes)
		searches[searchKey] = append(searches[searchKey], key)
	}
	for _, keys := range searches {
		filter, err := buildPartitionFilter(ctx, cluster, keys[0].topic, partitions[keys[0]])
		if err != nil {
			return nil, fmt.Errorf("get topic %q: %w", keys[0].topic, err)
		}
		// In descending order no range is scanned twice, and the first record found is unread by all remaining groups.
		slices.SortFunc(keys, func(a, b groupTopic) int { return cmp.Compare(highestOffsets[b], highestOffsets[a]) })
		scanEnd := position
		for _, key := range keys {
			hasRecord, err := hasTopicRecord(ctx, cluster, filter, highestOffsets[key], scanEnd)
			if err != nil {
				return nil, fmt.Errorf("search topic %q for a record that group %q has not read: %w", key.topic, key.group, err)
			} else if hasRecord {
				break
			}
			isCaughtUp[key.group], scanEnd = true, highestOffsets[key]
		}
	}
	return slices.DeleteFunc(cursors, func(cursor client.CursorStatus) bool {
		return isCaughtUp[kafkastate.ParseCursorName(cursor.Name).Group]
	}), nil
}

// buildPartitionFilter selects the whole topic if none of indexes exists, or the client's token cannot see it.
func buildPartitionFilter(ctx context.Context, cluster *client.Client, topicName string, indexes []event.Partition) (client.Filter, error) {
	filter := client.Filter{Topic: topicName}
	topic, err := cluster.GetTopic(ctx, topicName)
	if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrForbidden) {
		return filter, err
	}
	indexes = slices.DeleteFunc(slices.Clone(indexes), func(index event.Partition) bool { return int(index) >= topic.PartitionCount })
	if len(indexes) > 0 {
		filter.Partitions = client.PartitionSet{Count: topic.PartitionCount, Indexes: indexes}
	}
	return filter, nil
}

// hasTopicRecord reports whether the client's token can read a record that matches filter in [from, end), or a trim has removed one after from.
func hasTopicRecord(ctx context.Context, cluster *client.Client, filter client.Filter, from, end client.Offset) (bool, error) {
	for from < end {
		page, err := cluster.Read(ctx, client.ReadRequest{From: from, Limit: 1, Filter: filter, Consistency: client.ConsistencyLeader})
		switch {
		case errors.Is(err, client.ErrForbidden):
			return false, nil
		case errors.Is(err, client.ErrTrimmed):
			return true, nil
		case err != nil || page.NextOffset <= from:
			return false, err
		case len(page.Records) > 0:
			return page.Records[0].Offset < end, nil
		}
		from = page.NextOffset
	}
	return false, nil
}

// deleteUnchangedCursors keeps a cursor that was saved after it was listed, because its reader is running,
// one whose Kafka group has gained consumers, and one that belongs to another token name.
func deleteUnchangedCursors(command *cobra.Command, cluster *client.Client, cursors []client.CursorStatus) error {
	deletions, ctx := errgroup.WithContext(command.Context())
	deletions.SetLimit(concurrentDeletionCount)
	var deletedCount, forbiddenCount atomic.Int64
	for _, cursor := range cursors {
		deletions.Go(func() error {
			err := cluster.DeleteCursorIfUnused(ctx, cursor.Cursor)
			switch {
			case err == nil:
				deletedCount.Add(1)
			case errors.Is(err, client.ErrForbidden):
				forbiddenCount.Add(1)
			case !errors.Is(err, client.ErrVersionConflict):
				return err
			}
			return nil
		})
	}
	err := deletions.Wait()
	if keptCount := int(forbiddenCount.Load()); err == nil && keptCount > 0 {
		err = fmt.Errorf("kept %s of other token names; use an admin token to delete those", formatCount(keptCount, "cursor"))
	}
	_, printErr := fmt.Fprintf(command.OutOrStdout(), "deleted %s\n", formatCount(int(deletedCount.Load()), "cursor"))
	return errors.Join(err, printErr)
}
