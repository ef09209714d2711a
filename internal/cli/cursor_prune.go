package cli

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/client"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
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
				if cursor.NextOffset > position || cursor.Lag == 0 && arguments[0] != "end" {
					isActiveGroup[kafkastate.ParseCursorName(cursor.Name).Group] = true
				}
			}
			cursors = slices.DeleteFunc(cursors, func(cursor client.CursorStatus) bool {
				return isActiveGroup[kafkastate.ParseCursorName(cursor.Name).Group] || pattern != "" && logstate.GetCursorPattern(cursor.Name) != pattern
			})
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
