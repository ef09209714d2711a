package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/client"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

func newCursorPruneCommand() *cobra.Command {
	var pattern string
	var isConfirmed bool
	command := newCursorCommand("prune OFFSET|TIME|end", "List or delete the cursors that are not beyond a position", cobra.ExactArgs(1),
		func(command *cobra.Command, cluster *client.Client, arguments []string) error {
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
			for _, cursor := range cursors {
				// On an idle log, the cursors of running readers are at every recent time.
				if cursor.HasConsumers || cursor.NextOffset > position || cursor.Lag == 0 && arguments[0] != "end" {
					isActiveGroup[kafkastate.ParseCursorName(cursor.Name).Group] = true
				}
			}
			cursors = slices.DeleteFunc(cursors, func(cursor client.CursorStatus) bool {
				return isActiveGroup[kafkastate.ParseCursorName(cursor.Name).Group] || pattern != "" && logstate.GetCursorPattern(cursor.Name) != pattern
			})
			if arguments[0] != "end" {
				if cursors, err = omitCaughtUpGroups(command.Context(), cluster, cursors, position); err != nil {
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

// omitCaughtUpGroups removes the cursors of each Kafka group with a topic that has no record between the group's
// highest cursor in it and position. A running consumer has such cursors, also if it never joins its group.
func omitCaughtUpGroups(ctx context.Context, cluster *client.Client, cursors []client.CursorStatus, position client.Offset) ([]client.CursorStatus, error) {
	offsetsByTopic := map[string]map[string]client.Offset{}
	for _, cursor := range cursors {
		if key := kafkastate.ParseCursorName(cursor.Name); key.Topic != event.WholeLogTopic {
			if offsetsByTopic[key.Topic] == nil {
				offsetsByTopic[key.Topic] = map[string]client.Offset{}
			}
			offsetsByTopic[key.Topic][key.Group] = max(offsetsByTopic[key.Topic][key.Group], cursor.NextOffset)
		}
	}
	isCaughtUp := map[string]bool{}
	for topic, offsetsByGroup := range offsetsByTopic {
		// In descending order no range is scanned twice, and the first record found is unread by all remaining groups.
		scanEnd := position
		for _, group := range slices.SortedFunc(maps.Keys(offsetsByGroup), func(a, b string) int { return cmp.Compare(offsetsByGroup[b], offsetsByGroup[a]) }) {
			hasRecord, err := hasTopicRecord(ctx, cluster, topic, offsetsByGroup[group], scanEnd)
			if err != nil {
				return nil, fmt.Errorf("search topic %q for a record that group %q has not read: %w", topic, group, err)
			} else if hasRecord {
				break
			}
			isCaughtUp[group], scanEnd = true, offsetsByGroup[group]
		}
	}
	return slices.DeleteFunc(cursors, func(cursor client.CursorStatus) bool {
		return isCaughtUp[kafkastate.ParseCursorName(cursor.Name).Group]
	}), nil
}

// hasTopicRecord reports whether the client's token can read a record of topic in [from, end).
func hasTopicRecord(ctx context.Context, cluster *client.Client, topic string, from, end client.Offset) (bool, error) {
	for from < end {
		page, err := cluster.Read(ctx, client.ReadRequest{From: from, Limit: 1, Filter: client.Filter{Topic: topic}, Consistency: client.ConsistencyLeader})
		switch {
		case errors.Is(err, client.ErrForbidden):
			return false, nil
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
// and one that belongs to another token name.
func deleteUnchangedCursors(command *cobra.Command, cluster *client.Client, cursors []client.CursorStatus) error {
	deletions, ctx := errgroup.WithContext(command.Context())
	deletions.SetLimit(concurrentDeletionCount)
	var deletedCount, forbiddenCount atomic.Int64
	for _, cursor := range cursors {
		deletions.Go(func() error {
			err := cluster.DeleteCursorIfUnchanged(ctx, cursor.Cursor)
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
