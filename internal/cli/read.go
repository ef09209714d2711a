package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/service"
)

// readOptions are the flags that `read` and `tail` share.
type readOptions struct {
	connection  *connectionFlags
	from, limit uint64
	since       string
	format      choice
	keyPrefix   string
	headers     []string
}

func addReadFlags(command *cobra.Command, defaultStart string) *readOptions {
	options := &readOptions{connection: addConnectionFlags(command), format: choice{formatRaw, []string{formatRaw, formatJSONLines}}}
	flags := command.Flags()
	flags.Uint64Var(&options.from, "from", 0, "first `OFFSET` to print (default "+defaultStart+")")
	flags.StringVar(&options.since, "since", "", "start at the first event at or after this RFC 3339 `TIME`, instead of --from")
	flags.Uint64Var(&options.limit, "limit", 0, "exit after `N` events (default no limit)")
	flags.Var(&options.format, "format", "raw prints each event's bytes and a newline; jsonl prints all fields, with bytes in base64")
	flags.StringVar(&options.keyPrefix, "key-prefix", "", "print only events whose key starts with `PREFIX`")
	flags.StringArrayVar(&options.headers, "header", nil, "print only events with this `NAME=VALUE` header, or NAME with any value; repeatable")
	flags.Var(&options.connection.clusterID, "cluster-id", "cluster that --from belongs to; a restored cluster needs it beyond the end of its archive")
	markAlternatives(command, "from", "since")
	return options
}

// printFunc prints the events from the position that start selects.
type printFunc func(ctx context.Context, cluster *client.Client, start client.ReadRequest, printer *recordPrinter) error

func (o *readOptions) run(command *cobra.Command, printEvents printFunc) (err error) {
	start := client.ReadRequest{From: client.Offset(o.from), Consistency: client.ConsistencyLeader}
	if start.Filter, err = event.ParseFilter(o.keyPrefix, o.headers); err != nil {
		return err
	}
	if command.Flags().Changed("since") {
		if start.Since, err = parseStartTime(o.since); err != nil {
			return fmt.Errorf("--since is %q; use an RFC 3339 time such as 2027-01-31T08:00:00Z", o.since)
		}
	}
	if !command.Flags().Changed("limit") {
		o.limit = math.MaxUint64
	} else if o.limit == 0 {
		return errors.New("--limit is 0; use at least 1, or omit it for no limit")
	}
	cluster, err := o.connection.newClient(service.RoleFollower)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := checkOffsetArgument(command, cluster, start.From); err != nil {
		return err
	}
	printer := &recordPrinter{output: command.OutOrStdout(), format: o.format.value, remainingCount: o.limit}
	err = printEvents(command.Context(), cluster, start, printer)
	// In another history, resuming at nextOffset could skip events.
	if err != nil && printer.nextOffset > 0 && !errors.Is(err, client.ErrHistoryMismatch) {
		return fmt.Errorf("%w\nTo resume, pass --from %d", err, printer.nextOffset)
	}
	return err
}

func newReadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "read",
		Short: "Print the log through its current end",
		Args:  rejectArguments,
	}
	options := addReadFlags(command, "0")
	consistency := choice{"leader", []string{"leader", "follower"}}
	command.Flags().Var(&consistency, "consistency", "leader includes every acknowledged append; follower may lag, and needs no quorum")
	command.RunE = func(*cobra.Command, []string) error {
		return options.run(command, func(ctx context.Context, cluster *client.Client, start client.ReadRequest, printer *recordPrinter) error {
			if consistency.value == "follower" {
				start.Consistency = client.ConsistencyFollower
			}
			return printLog(ctx, cluster, start, printer)
		})
	}
	return command
}

// printLog stops at the end offset of the first page, so that it terminates while the log grows.
func printLog(ctx context.Context, cluster *client.Client, request client.ReadRequest, printer *recordPrinter) error {
	request.Limit = int(min(printer.remainingCount, service.MaxPageEvents))
	first, err := cluster.Read(ctx, request)
	if err != nil {
		return err
	}
	endOffset := first.EndOffset
	printPage := func(page client.Page) (isDone bool, err error) {
		page.Records = slices.DeleteFunc(page.Records, func(record client.Record) bool { return record.Offset >= endOffset })
		isDone, err = printer.printPage(page)
		return isDone || page.NextOffset >= endOffset, err
	}
	if isDone, err := printPage(first); err != nil || isDone {
		return err
	}
	// A tail streams the remainder without a round trip for each page. Unlike a tail, a read that a signal ends has failed.
	return cmp.Or(followTail(ctx, cluster, first.NextOffset, request.Filter, printPage), ctx.Err())
}
