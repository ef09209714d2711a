package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
)

// maxPrintedCursors bounds each list of cursors in the text of a trim.
const maxPrintedCursors = 20

func newTrimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trim --before OFFSET|TIME",
		Short: "Remove the oldest events for good, with an admin token",
		Long: `Remove the events before an offset or a time. This cannot be undone, so try --dry-run first.

The new start is rounded down to a batch. The trim stops at the first cursor or Kafka group
that has not read the events, unless --pass-cursor names it. Readers lose the events at once.
The archive keeps them for the trim-grace-period of "quorlog config".`,
		Example: "  quorlog trim --before 2026-01-01 --dry-run\n  quorlog trim --before 1500000 --pass-cursor old-report",
		Args:    rejectArguments,
	}
	var request client.TrimRequest
	flags := command.Flags()
	before := flags.String("before", "", "first `OFFSET` to keep, or its time ("+timeFormats+")")
	flags.BoolVar(&request.IsDryRun, "dry-run", false, "print what the trim would remove, and change nothing")
	flags.StringArrayVar(&request.PassCursors, "pass-cursor", nil, "remove events that the cursor or Kafka group `NAME` has not read; repeatable")
	isJSON := flags.Bool("json", false, "print JSON")
	command.RunE = addConnectionFlags(command).bindVoterClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		if *before == "" {
			return errors.New("trim needs --before with the first offset to keep, or a time")
		}
		if offset, err := strconv.ParseUint(*before, 10, 63); err == nil {
			request.BeforeOffset = new(client.Offset(offset))
		} else if request.BeforeTime, err = parseStartTime(*before); err != nil {
			return fmt.Errorf("--before is %q; use an offset, or %s", *before, timeFormats)
		}
		result, err := cluster.Trim(command.Context(), request)
		if err != nil {
			return err
		} else if *isJSON {
			return printJSON(command.OutOrStdout(), result)
		}
		_, err = io.WriteString(command.OutOrStdout(), formatTrimResult(result))
		return err
	})
	return command
}

func formatTrimResult(result client.TrimResult) string {
	format := "Removed %s, about %s. The log starts at offset %d.\n"
	if result.IsDryRun {
		format = "This would remove %s, about %s. The log would start at offset %d.\n"
	}
	return fmt.Sprintf(format, formatCount(int(result.EventCount), "event"), humanize.Bytes(uint64(result.ByteCount)), result.StartOffset) +
		formatPassedCursors("These cursors lose unread events:", result.PassedCursors) +
		formatPassedCursors("The trim stops at the first of these cursors. Move or delete them, or name them with --pass-cursor:", result.BlockingCursors)
}

func formatPassedCursors(heading string, cursors []client.PassedCursor) string {
	if len(cursors) == 0 {
		return ""
	}
	lines := []string{heading}
	for _, cursor := range cursors[:min(len(cursors), maxPrintedCursors)] {
		lines = append(lines, fmt.Sprintf("  %s at offset %d", escapeLines(cursor.Name), cursor.NextOffset))
	}
	if len(cursors) > maxPrintedCursors {
		lines = append(lines, fmt.Sprintf("  and %d more, which --json lists", len(cursors)-maxPrintedCursors))
	}
	return strings.Join(lines, "\n") + "\n"
}
