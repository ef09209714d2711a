package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Apply open-loop load, then verify every acknowledged append",
		Long: `Apply open-loop load, then verify every acknowledged append by reading the log back.

Events of 200 to 4,096 bytes arrive as a Poisson process, and 1% are resent as duplicates.
They stay in the log. Latency counts from the intended send time and includes retries; an
append that has not succeeded after --timeout fails, and counts as infinitely slow (null).
Producers connect to the gateways, or to the leader if there are none.
Several instances can run at once. The exit code is 0 only if the log was verified and no
append failed.`,
		Args: rejectArguments,
	}
	var config loadgen.Config
	connection, flags := addConnectionFlags(command), command.Flags()
	flags.IntVar(&config.Rate, "rate", 5000, "appends a second")
	flags.DurationVar(&config.Duration, "duration", 10*time.Second, "length of the load")
	flags.IntVar(&config.Producers, "producers", 0, "producer connections or Go clients (default 9,000 from a rate of 70,000, and fewer below it)")
	flags.IntVar(&config.Readers, "readers", 0, "tailing readers in all (default one on each follower)")
	flags.StringVar((*string)(&config.Payload), "payload", string(loadgen.PayloadJSON), "content of the events: json or random")
	flags.StringVar((*string)(&config.Protocol), "protocol", string(loadgen.ProtocolNative), "protocol of the producers: native, http with one request at a time on each connection, or client for a Go client with default settings each")
	var eventSize eventSizeFlag
	flags.Var(&eventSize, "event-size", "size of every event, such as 4KiB (default a mix of 200 to 4,096 bytes)")
	flags.StringSliceVar(&config.Topics, "topics", nil, "give each event one of these `NAMES`, the earlier ones more often")
	flags.IntVar(&config.KeyCount, "keys", 0, "give each event one of `N` keys parcel-0, parcel-1 and so on, with a Zipf distribution")
	flags.IntVar(&config.ConditionalPercent, "conditional-percent", 0, "make `N`% of the appends start a new key of the versioned topic "+loadgen.ConditionalTopic+", which is created")
	flags.BoolVar(&config.ConnectsUnderLoad, "connect-under-load", false, "start the load before the producers have connected, as in a reconnect storm")
	flags.BoolVar(&config.SkipsRetries, "no-retry", false, "fail an append after one attempt, so that an overloaded cluster is offered exactly --rate")
	flags.StringVar(&config.MemberHost, "member-host", "", "use only the gateways and followers that advertise `HOST`, to run one instance on each host")
	intervalLength := flags.Duration("interval", 0, "add the waits and a latency histogram of each such interval of the wall clock to --json")
	isJSON := flags.Bool("json", false, "print JSON instead of a table")
	command.RunE = func(*cobra.Command, []string) (err error) {
		switch {
		case config.Duration <= 0:
			return fmt.Errorf("--duration is %s; use a positive duration such as 10s", config.Duration)
		case flags.Changed("producers") && config.Producers < 1:
			return fmt.Errorf("--producers is %d; use at least 1", config.Producers)
		case flags.Changed("interval") && (*intervalLength < 10*time.Millisecond || *intervalLength%time.Millisecond != 0):
			return fmt.Errorf("--interval is %s; use whole milliseconds, and at least 10ms", *intervalLength)
		case flags.Changed("interval") && !*isJSON:
			return errors.New("--interval needs --json")
		case config.Readers < 0:
			return fmt.Errorf("--readers is %d; use 0 or more", config.Readers)
		case flags.Changed("readers") && config.Readers == 0:
			config.Readers = loadgen.NoReaders
		}
		if config.Credentials, err = connection.selectCredentials(); err != nil {
			return err
		}
		if config.ClusterID, err = connection.readPinnedClusterID(); err != nil {
			return err
		}
		if config.Servers, err = connection.listServers(service.RoleVoter); err != nil {
			return err
		}
		if config.ConditionalPercent > 0 {
			if err := createConditionalTopic(command.Context(), connection); err != nil {
				return err
			}
		}
		config.EventBytes, config.Timeout, config.Progress = int(eventSize.byteSize), connection.timeout, command.ErrOrStderr()
		loadgen.LimitThreads(config.Rate)
		result, err := loadgen.Run(command.Context(), config)
		switch {
		case result.Timeline == nil:
			return err
		case *isJSON:
			if *intervalLength > 0 {
				result.Intervals = result.Timeline.ListWaitIntervals(*intervalLength)
			}
			return errors.Join(printJSON(command.OutOrStdout(), result), err, result.Err())
		default:
			return errors.Join(printBenchResult(command.OutOrStdout(), result), err, result.Err())
		}
	}
	return command
}

func createConditionalTopic(ctx context.Context, connection *connectionFlags) error {
	cluster, err := connection.newClient(service.RoleVoter)
	if err != nil {
		return err
	}
	defer cluster.Close()
	_, err = cluster.CreateVersionedTopic(ctx, loadgen.ConditionalTopic, 1)
	return err
}

func printBenchResult(output io.Writer, result loadgen.Result) error {
	verdict := "no"
	if result.IsVerified {
		verdict = fmt.Sprintf("yes, %d events read back", result.VerifiedEventCount)
	}
	rows := [][]string{
		{"load", fmt.Sprintf("%d/s for %.1f s, %s events, %d %s producers, %d readers",
			result.Rate, result.DurationSeconds, result.Payload, result.ProducerCount, result.Protocol, result.ReaderCount)},
		{"acknowledged", fmt.Sprintf("%d, at %.0f/s", result.AcknowledgedCount, result.AcknowledgedPerSecond)},
		{"failed", fmt.Sprintf("%d, after %d refused and %d unknown attempts", result.FailedCount, result.RefusedAttemptCount, result.UnknownAttemptCount)},
		{"latency", fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, max %v", result.P50, result.P99, result.P999, result.Max)},
		{"send delay", fmt.Sprintf("p99 %v, included in the latency", result.SendDelayP99)},
		{"longest gap", result.MaxAckGap.String()},
		{"follower lag", fmt.Sprintf("p99 %v", result.FollowerLagP99)},
		{"leader changes", fmt.Sprint(result.LeaderChangeCount)},
	}
	if byteCount := result.CrossZoneBytesPerAppend; byteCount != nil {
		rows = append(rows, []string{"between zones", fmt.Sprintf("%.0f bytes for each append", *byteCount)})
	}
	if counts := result.Clients; counts != nil {
		rows = append(rows, []string{"Go clients", fmt.Sprintf("%d appends over %v, %d hedges (%.2f%%), %d moves, %d retries", result.SlowAppendCount, loadgen.SlowAppendLatency,
			counts.HedgeCount, 100*float64(counts.HedgeCount)/float64(max(1, result.AcknowledgedCount)), counts.MoveCount, counts.RetryCount)})
	}
	return printTable(output, append(rows, []string{"verified", verdict}))
}
