package cli

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/memory/ballast"
)

func newTailCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tail",
		Short: "Print events as they commit",
		Args:  rejectArguments,
	}
	options := addReadFlags(command, "the end of the log")
	cursorName := command.Flags().String("cursor", "", "resume at the cursor `NAME` and advance it; a new one starts at --from, --since or else the start of the log")
	savesOnRead := command.Flags().Bool("save-on-read", false, "let --cursor write to a pipe, whose consumer must finish each event before it reads again")
	command.RunE = func(*cobra.Command, []string) error {
		return options.run(command, func(ctx context.Context, cluster *client.Client, start client.ReadRequest, printer *recordPrinter) (err error) {
			if command.Flags().Changed("cursor") {
				if err := checkCursorOutput(printer.output, *savesOnRead, printer.remainingCount); err != nil {
					return err
				}
				return printFromCursor(ctx, cluster, *cursorName, start, !command.Flags().Changed("from"), printer)
			}
			if start.Since.IsZero() && !command.Flags().Changed("from") {
				start.From, err = findEndOffset(ctx, cluster)
			}
			if err != nil {
				return ignoreAfterSignal(ctx, err)
			}
			return printTail(ctx, cluster, start, printer)
		})
	}
	return command
}

func findEndOffset(ctx context.Context, cluster *client.Client) (client.Offset, error) {
	endOffset, _, err := cluster.FindOffset(ctx, time.Unix(0, math.MaxInt64))
	return endOffset, err
}

// findStartOffset returns the start of the log as the leader states it.
func findStartOffset(ctx context.Context, cluster *client.Client) (client.Offset, error) {
	startOffset, _, err := cluster.FindOffset(ctx, time.Unix(0, 0))
	return startOffset, err
}

// ignoreAfterSignal returns nil once ctx has ended, because a signal is the usual way to end a tail.
func ignoreAfterSignal(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func printTail(ctx context.Context, cluster *client.Client, start client.ReadRequest, printer *recordPrinter) error {
	printer.nextOffset = start.From
	return followTail(ctx, cluster, client.TailRequest{From: start.From, Since: start.Since, Until: start.Until, Filter: start.Filter}, printer.printPage)
}

func followTail(ctx context.Context, cluster *client.Client, request client.TailRequest, printPage func(client.Page) (isDone bool, err error)) error {
	for page, err := range cluster.TailRange(ctx, request) {
		if err != nil || ctx.Err() != nil {
			return ignoreAfterSignal(ctx, err)
		}
		ballast.ObserveBytes(countDataBytes(page))
		if isDone, err := printPage(page); errors.Is(err, context.Canceled) {
			return nil
		} else if err != nil || isDone {
			return err
		}
	}
	return nil
}

func countDataBytes(page client.Page) (byteCount int) {
	for i := range page.Records {
		byteCount += len(page.Records[i].Data)
	}
	return byteCount
}
