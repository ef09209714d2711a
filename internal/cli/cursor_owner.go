package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/state/cursor"
)

// setCursorOwner also covers the cursors NAME@TOPIC:PARTITION of a Kafka group.
func setCursorOwner(command *cobra.Command, cluster *client.Client, arguments []string) error {
	name, owner := arguments[0], arguments[1]
	cursors, err := cluster.ListCursors(command.Context(), name)
	if err != nil {
		return err
	}
	cursors = slices.DeleteFunc(cursors, func(listed client.CursorStatus) bool { return !cursor.IsInGroup(listed.Name, name) })
	if len(cursors) == 0 {
		return fmt.Errorf("cursor %q does not exist; create it with `quorlog cursors set`", name)
	}
	for index := range cursors {
		if cursors[index].Cursor, err = replaceOwner(command.Context(), cluster, cursors[index].Cursor, owner); err != nil {
			return err
		}
	}
	return printCursors(command.OutOrStdout(), cursors)
}

// replaceOwner keeps the position that a running reader saves meanwhile.
func replaceOwner(ctx context.Context, cluster *client.Client, current client.Cursor, owner string) (client.Cursor, error) {
	for {
		written, err := cluster.SetCursorOwner(ctx, current, owner)
		if !errors.Is(err, client.ErrVersionConflict) {
			return written, err
		}
		if current, err = cluster.GetCursor(ctx, current.Name); err != nil {
			return current, err
		}
	}
}
