package cli

import (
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
		if cursors[index].Cursor, err = cluster.ReplaceCursorOwner(command.Context(), cursors[index].Name, owner); err != nil {
			return err
		}
	}
	return printCursors(command.OutOrStdout(), cursors)
}
