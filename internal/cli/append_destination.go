package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
)

// errDuplicatesUnknown refuses an export that a restored cluster may have stored and trimmed.
var errDuplicatesUnknown = errors.New("this cluster was restored or forked, and a trim has freed the request IDs that show duplicates")

// prepareImport reads what an import must know of its destination.
func (o *appendOptions) prepareImport(command *cobra.Command, cluster *client.Client) error {
	ctx := command.Context()
	o.checkVersion = func(expectedVersion uint64) error { return checkVersionArgument(command, cluster, "", expectedVersion) }
	if o.requestID != "" {
		return nil
	}
	o.wasLogEmpty = isLogEmpty(ctx, cluster)
	o.conditions = &conditionMapper{importDestination: importDestination{
		readVersion: func(topic string, key []byte) (uint64, error) {
			if o.wasLogEmpty {
				return 0, nil
			}
			last, err := cluster.ReadLast(ctx, topic, key)
			if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrTrimmed) {
				err = nil
			}
			return last.Version, err
		},
		readAppend: func(requestID string) ([]client.Record, error) {
			return readAppend(ctx, cluster, o.requestIDPrefix+requestID)
		},
		checkVersion: o.checkVersion,
		printWarning: func(text string) { printWarnings(command.ErrOrStderr(), text) },
	}}
	guard, err := fetchHistoryGuard(ctx, cluster)
	if _, o.conditions.isRestored = guard.FindClusterID().GetRestoreOffset(); o.conditions.isRestored && !o.allowsRepeats {
		o.conditions.omitsCursorMoves = true
		o.minOffset, err = fetchStartOffset(ctx, cluster)
	}
	return err
}

// fetchStartOffset asks the leader, because another member may not know the last trim.
func fetchStartOffset(ctx context.Context, cluster *client.Client) (client.Offset, error) {
	_, err := cluster.Read(ctx, client.ReadRequest{Limit: 1, Consistency: client.ConsistencyLeader})
	if startOffset, isTrimmed := client.GetStartOffset(err); isTrimmed || err == nil {
		return startOffset, nil
	}
	// The token may not read the whole log, or the first event is in an archive that is down.
	status, statusError := cluster.GetStatus(ctx, "")
	for _, voter := range status.Voters {
		if status.Leader != nil && voter.Name == *status.Leader {
			status, statusError = cluster.GetStatus(ctx, voter.Address)
			return status.StartOffset, statusError
		}
	}
	return 0, fmt.Errorf("find the start of the log: %w", errors.Join(err, statusError))
}

// readAppend returns the events of requestID, or none. They have no content if the token may not read them.
func readAppend(ctx context.Context, cluster *client.Client, requestID string) (stored []client.Record, _ error) {
	receipt, err := cluster.FindRequest(ctx, requestID)
	for err == nil && len(stored) < receipt.Count {
		var page client.Page
		page, err = cluster.Read(ctx, client.ReadRequest{From: receipt.Offset + client.Offset(len(stored)), Limit: receipt.Count - len(stored), Consistency: client.ConsistencyLeader})
		for _, record := range page.Records {
			record.Event = client.Event(cloneEvent(event.Event(record.Event))) // The page holds whole batches.
			stored = append(stored, record)
		}
		if errors.Is(err, client.ErrForbidden) || errors.Is(err, client.ErrTrimmed) || err == nil && len(page.Records) == 0 {
			return make([]client.Record, receipt.Count), nil
		}
	}
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	}
	return stored, err
}

func newTrimmedOffsetError(offset, startOffset event.Offset) error {
	return fmt.Errorf("the event has offset %d, and the log starts at %d: %w.\nAfter a failover, export with --from and the end of the proven commits that `quorlog restore` printed. "+
		"If that is below %[2]d too, or the export is from an unrelated cluster, pass --allow-repeats, which stores trimmed events again", offset, startOffset, errDuplicatesUnknown)
}
