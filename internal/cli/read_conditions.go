package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
)

// parseReadConditions returns a request with the Filter, Since and Until of the flags of `read` or `tail`.
func parseReadConditions(flags *pflag.FlagSet) (request client.ReadRequest, err error) {
	filter, err := event.ParseFilter(func(name string) []string { return listFlagValues(flags.Lookup(strings.ReplaceAll(name, "_", "-"))) })
	request.Filter = client.Filter(filter)
	if err == nil {
		request.Since, err = parseTimeFlag(flags.Lookup("since"))
	}
	if err == nil {
		request.Until, err = parseTimeFlag(flags.Lookup("until"))
	}
	return request, err
}

// warnOfUnknownTopic ignores a failed lookup, which needs a quorum although the read may not.
func warnOfUnknownTopic(command *cobra.Command, cluster *client.Client, filter client.Filter) {
	if !event.Filter(filter).HasTopic() {
		return
	}
	ctx, cancel := context.WithTimeout(command.Context(), topicLookupTimeout)
	defer cancel()
	if _, err := cluster.GetTopic(ctx, filter.Topic); errors.Is(err, client.ErrNotFound) {
		printWarnings(command.ErrOrStderr(), fmt.Sprintf("topic %q does not exist; `quorlog topics` lists those that do", filter.Topic))
	}
}

// listFlagValues returns nothing for a flag that the user did not set.
func listFlagValues(flag *pflag.Flag) []string {
	if repeated, isRepeatable := flag.Value.(pflag.SliceValue); isRepeatable {
		return repeated.GetSlice()
	}
	if !flag.Changed {
		return nil
	}
	return []string{flag.Value.String()}
}

// parseTimeFlag returns the zero time for a flag that the user did not set.
func parseTimeFlag(flag *pflag.Flag) (time.Time, error) {
	if !flag.Changed {
		return time.Time{}, nil
	}
	parsed, err := parseStartTime(flag.Value.String())
	if err != nil {
		return parsed, fmt.Errorf("--%s is %q; use %s", flag.Name, flag.Value, timeFormats)
	}
	return parsed, nil
}
