package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/api/eventjson"
	"github.com/quorlog/quorlog/internal/base/service"
)

var errPeriodIncomplete = errors.New("the log's time has not reached --until, so more events of the period may follow; check the quorum and this host's clock")

// readOptions are the flags that `read` and `tail` share.
type readOptions struct {
	connection  *connectionFlags
	from, limit uint64
	format      choice
	encoding    choice
}

func addReadFlags(command *cobra.Command, defaultStart string) *readOptions {
	options := &readOptions{connection: addConnectionFlags(command), format: choice{formatRaw, []string{formatRaw, formatJSONLines}}}
	flags := command.Flags()
	flags.Uint64Var(&options.from, "from", 0, "first `OFFSET` to print (default "+defaultStart+")")
	flags.String("since", "", "start at the first event at or after `TIME` (RFC 3339, a date in UTC, or an age such as 168h), instead of --from")
	flags.String("until", "", "exit before the first event at or after `TIME`, in a form of --since")
	flags.Uint64Var(&options.limit, "limit", 0, "exit after `N` events (default no limit)")
	flags.Var(&options.format, "format", "raw prints each event's bytes and a newline; jsonl prints all fields")
	options.encoding = choice{string(eventjson.EncodingBase64), eventjson.ListEncodings()}
	flags.Var(&options.encoding, "encoding", "how jsonl prints data, keys and header values; implies --format jsonl")
	flags.String("topic", "", "print only events of the topic `NAME`")
	flags.String("partition", "", "print only events of partition `INDEX/COUNT`, such as 0/4 or 0,1,2/12, so that workers can share them")
	flags.String("key", "", "print only events whose key is this `TEXT`")
	flags.String("key-base64", "", "the same for a binary key, in `BASE64`")
	flags.String("key-prefix", "", "print only events whose key starts with `PREFIX`")
	flags.StringArray("header", nil, "print only events with this `NAME=VALUE` header, or NAME with any value; repeatable")
	flags.Var(&options.connection.clusterID, "cluster-id", "cluster that --from belongs to; a restored cluster needs it above offset 0")
	markAlternatives(command, "from", "since")
	markAlternatives(command, "key", "key-base64")
	// QUORLOG_KEY, QUORLOG_TOPIC or QUORLOG_HEADER, exported for append, would omit events and advance a cursor past them.
	markReadVariables(flags, "key", "key-base64", "topic", "header", "partition", "until")
	return options
}

// printFunc prints the events from the position that start selects.
type printFunc func(ctx context.Context, cluster *client.Client, start client.ReadRequest, printer *recordPrinter) error

func (o *readOptions) run(command *cobra.Command, printEvents printFunc) (err error) {
	start, err := parseReadConditions(command.Flags())
	if err != nil {
		return err
	}
	start.From, start.Consistency = client.Offset(o.from), client.ConsistencyLeader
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
	warnOfUnknownTopic(command, cluster, start.Filter)
	printer := &recordPrinter{output: command.OutOrStdout(), interrupted: command.Context().Done(), format: o.format.value, remainingCount: o.limit}
	printer.encoder.IncludesAppendPosition = true
	if printer.encoder.Encoding = eventjson.Encoding(o.encoding.value); command.Flags().Changed("encoding") && !command.Flags().Changed("format") {
		printer.format = formatJSONLines
	}
	err = printEvents(command.Context(), cluster, start, printer)
	// In another history, resuming at nextOffset could skip events.
	if err != nil && printer.nextOffset > 0 && !errors.Is(err, client.ErrHistoryMismatch) && !errors.Is(err, client.ErrTrimmed) {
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
	options := addReadFlags(command, "the start of the log")
	consistency := choice{"leader", []string{"leader", "follower"}}
	command.Flags().Var(&consistency, "consistency", "leader includes every acknowledged append; follower may lag, and needs no quorum")
	isLast := command.Flags().Bool("last", false, "print only the newest event of --key, or nothing if it has none")
	command.RunE = func(*cobra.Command, []string) error {
		return options.run(command, func(ctx context.Context, cluster *client.Client, start client.ReadRequest, printer *recordPrinter) error {
			if consistency.value == "follower" {
				start.Consistency = client.ConsistencyFollower
			}
			if start.IsLast = *isLast; start.IsLast {
				return printLastEvent(ctx, cluster, start, printer)
			}
			if start.Consistency == client.ConsistencyFollower && start.Filter.Topic != "" && start.Since.IsZero() && !command.Flags().Changed("from") {
				status, _ := cluster.GetStatus(ctx, "") // Below the start, the read of a topic would need a leader. It reports an unreachable cluster.
				start.From = status.StartOffset
			}
			err := printLog(ctx, cluster, start, printer)
			for startsAtLogStart := !command.Flags().Changed("from"); startsAtLogStart && printer.nextOffset == 0; {
				startOffset, isTrimmed := client.GetStartOffset(err)
				if !isTrimmed || startOffset <= start.From {
					break
				}
				start.From, start.Since = startOffset, time.Time{}
				err = printLog(ctx, cluster, start, printer)
			}
			return err
		})
	}
	return command
}

func printLastEvent(ctx context.Context, cluster *client.Client, request client.ReadRequest, printer *recordPrinter) error {
	page, err := cluster.Read(ctx, request)
	if err == nil {
		_, err = printer.printPage(page)
	}
	return err
}

// printLog stops at the end offset of the first page, so that it terminates while the log grows. A leader
// read with a past Until continues until that period is complete, because earlier timestamps can still commit.
func printLog(ctx context.Context, cluster *client.Client, request client.ReadRequest, printer *recordPrinter) error {
	completesPeriod := request.Consistency == client.ConsistencyLeader && !request.Until.IsZero() && !request.Until.After(time.Now())
	request.Limit = int(min(printer.remainingCount, service.MaxPageEvents))
	first, err := cluster.Read(ctx, request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	periodTimer := time.AfterFunc(math.MaxInt64, func() { cancel(errPeriodIncomplete) })
	defer periodTimer.Stop()
	printPage := func(page client.Page) (isDone bool, err error) {
		if periodTimer.Stop(); !completesPeriod {
			page.Records = slices.DeleteFunc(page.Records, func(record client.Record) bool { return record.Offset >= first.EndOffset })
		}
		isDone, err = printer.printPage(page)
		isAtEnd := page.NextOffset >= first.EndOffset
		if isAtEnd {
			periodTimer.Reset(logTimeTimeout)
		}
		return isDone || page.IsUntilReached || isAtEnd && !completesPeriod, err
	}
	if isDone, err := printPage(first); err != nil || isDone {
		return err
	}
	remainder := client.TailRequest{From: first.NextOffset, Until: request.Until, Filter: request.Filter, RequiresProgress: true}
	if first.RepeatSince {
		// Events before Since may commit at NextOffset, so it is no position to continue or resume at.
		remainder.From, remainder.Since, printer.nextOffset = 0, request.Since, 0
	}
	// A tail streams the remainder without a round trip for each page. Unlike a tail, a read that a signal ends has failed.
	return cmp.Or(followTail(ctx, cluster, remainder, printPage), context.Cause(ctx))
}
