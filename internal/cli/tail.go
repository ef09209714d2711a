package cli

import (
	"context"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
)

func newTailCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tail",
		Short: "Print events as they commit",
		Args:  rejectArguments,
	}
	options := addReadFlags(command, "the end of the log")
	cursorName := command.Flags().String("cursor", "", "resume at the cursor `NAME` and advance it; a new one starts at --from, --since or else 0")
	command.RunE = func(*cobra.Command, []string) error {
		return options.run(command, func(ctx context.Context, cluster *client.Client, start client.ReadRequest, printer *recordPrinter) (err error) {
			if command.Flags().Changed("cursor") {
				return printFromCursor(ctx, cluster, *cursorName, start, printer)
			}
			if !command.Flags().Changed("from") {
				if start.From, err = findTailStart(ctx, cluster, start.Since); err != nil {
					return err
				}
			}
			return printTail(ctx, cluster, start, printer)
		})
	}
	return command
}

// findTailStart returns the first offset at or after since, or the end of the log if since is zero.
func findTailStart(ctx context.Context, cluster *client.Client, since time.Time) (client.Offset, error) {
	if since.IsZero() {
		since = time.Unix(0, math.MaxInt64)
	}
	page, err := cluster.Read(ctx, client.ReadRequest{Since: since, Limit: 1, Consistency: client.ConsistencyLeader})
	return page.NextOffset - client.Offset(len(page.Records)), err
}

func printTail(ctx context.Context, cluster *client.Client, start client.ReadRequest, printer *recordPrinter) error {
	printer.nextOffset = start.From
	return followTail(ctx, cluster, start.From, start.Filter, printer.printPage)
}

func followTail(ctx context.Context, cluster *client.Client, from client.Offset, filter client.Filter, printPage func(client.Page) (isDone bool, err error)) error {
	for page, err := range cluster.TailFiltered(ctx, from, filter) {
		if ctx.Err() != nil {
			break // A signal is the usual way to end a tail.
		}
		if err != nil {
			return err
		}
		if isDone, err := printPage(page); err != nil || isDone {
			return err
		}
	}
	return nil
}
