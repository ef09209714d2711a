package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
)

var errTimeInFuture = errors.New("the time is in the future, so it has no offset yet; use an earlier time, or end")

// resolvePosition converts an argument that is an offset, a time or "end".
func resolvePosition(command *cobra.Command, cluster *client.Client, position string) (client.Offset, error) {
	if position == "end" {
		return findEndOffset(command.Context(), cluster)
	}
	if offset, err := strconv.ParseUint(position, 10, 64); err == nil {
		return client.Offset(offset), checkOffsetArgument(command, cluster, client.Offset(offset))
	}
	since, err := parseStartTime(position)
	if err != nil {
		return 0, fmt.Errorf("the position is %q; use an offset, end, %s", position, timeFormats)
	}
	return findCursorPosition(command.Context(), cluster, since)
}

// findCursorPosition returns the offset that separates the events before since from the others, or errTimeInFuture.
func findCursorPosition(ctx context.Context, cluster *client.Client, since time.Time) (client.Offset, error) {
	isInFuture := since.After(time.Now())
	offset, isFound, err := cluster.FindOffset(ctx, since)
	switch {
	case err != nil || isFound:
		return offset, err
	case isInFuture:
		return 0, errTimeInFuture
	}
	// Events with earlier timestamps may still commit at the end of the log.
	page, err := cluster.Read(ctx, client.ReadRequest{Since: since, Until: since, Limit: 1, Wait: logTimeTimeout, Consistency: client.ConsistencyLeader})
	if len(page.Records) > 0 {
		return page.Records[0].Offset, nil // Its timestamp may be too low.
	}
	if err == nil && !page.IsUntilReached {
		err = errTimeInFuture
	}
	return page.NextOffset, err
}
