package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/client"
)

// printFromCursor is printTail from the named cursor, which it creates at start if necessary, and
// advances as events reach the output. It fails if another client changes the cursor.
func printFromCursor(ctx context.Context, cluster *client.Client, name string, start client.ReadRequest, startsAtLogStart bool, printer *recordPrinter) error {
	cursor, err := openCursor(ctx, cluster, name, start, startsAtLogStart)
	if err != nil {
		return ignoreAfterSignal(ctx, err)
	}
	// A closed pipe must fail the write, and not end the process before the last save.
	signal.Ignore(syscall.SIGPIPE)
	output := newTrackedOutput(*printer, cursor.NextOffset)
	tailCtx, stopTail := context.WithCancel(ctx)
	defer stopTail()
	tailResult := make(chan error, 1)
	go func() {
		tailResult <- followTail(tailCtx, cluster, client.TailRequest{From: cursor.NextOffset, Until: start.Until, Filter: start.Filter}, func(page client.Page) (bool, error) {
			return output.printPage(tailCtx, page)
		})
	}()
	return saveProgress(ctx, cluster, cursor, output, tailResult)
}

// checkCursorOutput refuses an output for which the cursor could pass events that no consumer gets.
func checkCursorOutput(output io.Writer, savesOnRead bool, limit uint64) error {
	const remedy = "append to a file with >>, or save the cursor from the consumer through the HTTP API or the Go client"
	if file, mode := inspectFile(output); mode.IsRegular() {
		return checkLastLine(file)
	}
	switch queue := findOutputQueue(output); {
	case queue == nil:
	case queue.isNetworkSocket():
		return errors.New("--cursor could skip events, because a network socket does not show what its consumer has read; " + remedy)
	case !savesOnRead:
		return errors.New("--cursor could skip events, because a pipe or socket does not show what its consumer has processed; " + remedy +
			". If the consumer finishes each event before it reads again, unlike `quorlog append` or Node's readline, pass --save-on-read")
	case limit == 1:
		return errors.New("--limit 1 would never advance the cursor, because an event in a pipe or socket counts only once the next one is read; " + remedy)
	}
	return nil
}

func openCursor(ctx context.Context, cluster *client.Client, name string, start client.ReadRequest, startsAtLogStart bool) (client.Cursor, error) {
	cursor, err := cluster.GetCursor(ctx, name)
	if !errors.Is(err, client.ErrNotFound) {
		return cursor, err
	}
	if !start.Since.IsZero() {
		// The start is stored as soon as it is final, so that a restart skips nothing.
		start.From, err = findCursorPosition(ctx, cluster, start.Since)
		if errors.Is(err, errTimeInFuture) {
			start.From, err = waitForCursorPosition(ctx, cluster, start)
		}
		if err != nil {
			return cursor, err
		}
	} else if startsAtLogStart {
		return createAtLogStart(ctx, cluster, cursor)
	}
	return cluster.AdvanceCursor(ctx, cursor, start.From)
}

// createAtLogStart also follows a trim between its search and the creation. A later one stops at the cursor.
func createAtLogStart(ctx context.Context, cluster *client.Client, cursor client.Cursor) (client.Cursor, error) {
	for {
		startOffset, err := findStartOffset(ctx, cluster)
		if err != nil || cursor.Version != 0 && startOffset <= cursor.NextOffset {
			return cursor, err
		}
		if cursor, err = cluster.AdvanceCursor(ctx, cursor, startOffset); err != nil {
			return cursor, err
		}
	}
}

// waitForCursorPosition returns the offset that separates the events before start.Since from the others, once the log has passed that time.
func waitForCursorPosition(ctx context.Context, cluster *client.Client, start client.ReadRequest) (offset client.Offset, err error) {
	for page, err := range cluster.TailRange(ctx, client.TailRequest{Since: start.Since, Until: start.Since, Filter: start.Filter}) {
		if err != nil {
			return 0, err
		}
		// The empty period has events only if their timestamps may be too low.
		if len(page.Records) > 0 {
			return page.Records[0].Offset, nil
		}
		offset = page.NextOffset
	}
	return offset, nil
}

// isTransientSaveError reports whether a cursor's write has failed only because the cluster was unavailable.
func isTransientSaveError(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrOutcomeUnknown)
}

// saveProgress saves periodically, and once more after the tail has ended. A periodic save that fails during an
// outage is repeated, so the tail alone decides how long to wait for the cluster.
func saveProgress(ctx context.Context, cluster *client.Client, cursor client.Cursor, output *trackedOutput, tailResult <-chan error) (tailErr error) {
	saver := cursorSaver{cluster: cluster, cursor: cursor}
	for isFinal := false; !isFinal; {
		select {
		case <-time.After(cursorSaveInterval):
		case tailErr = <-tailResult:
			isFinal = true
		case <-ctx.Done():
			tailErr, isFinal = waitForStoppedTail(output, tailResult), true
		}
		nextOffset, isConsumerClosed := output.getDeliveredOffset()
		if isConsumerClosed {
			if isFinal = true; errors.Is(tailErr, syscall.EPIPE) {
				tailErr = nil
			}
		}
		var err error
		if nextOffset != saver.cursor.NextOffset {
			if err = syncOutputFile(output.printer.output); err == nil {
				err = saver.saveOffset(context.WithoutCancel(ctx), nextOffset)
				if !isFinal && ctx.Err() == nil && isTransientSaveError(err) {
					err = nil
				}
			}
		} else if output.queue != nil && !isFinal {
			// The cursor stays at the newest event, so only a new version shows `cursors prune` that its reader is running.
			err = saver.renewCursor(ctx)
		}
		if err != nil {
			return fmt.Errorf("%w\nThe events before offset %d were printed, and the cursor may not show that", cmp.Or(tailErr, err), nextOffset)
		}
	}
	return tailErr
}

// cursorSaver writes a cursor on the condition that no other client has changed it.
type cursorSaver struct {
	cluster interface {
		GetCursor(ctx context.Context, name string) (client.Cursor, error)
		AdvanceCursor(ctx context.Context, current client.Cursor, nextOffset client.Offset) (client.Cursor, error)
	}
	cursor client.Cursor
	// unknownOffsets are those of the writes that may have taken effect since cursor was saved.
	unknownOffsets []client.Offset
}

func (s *cursorSaver) saveOffset(ctx context.Context, nextOffset client.Offset) error {
	saved, err := s.cluster.AdvanceCursor(ctx, s.cursor, nextOffset)
	if len(s.unknownOffsets) > 0 && errors.Is(err, client.ErrVersionConflict) {
		if current, readErr := s.cluster.GetCursor(ctx, s.cursor.Name); readErr == nil && slices.Contains(s.unknownOffsets, current.NextOffset) {
			saved, err = s.cluster.AdvanceCursor(ctx, current, nextOffset)
		} else if readErr != nil && !errors.Is(readErr, client.ErrNotFound) {
			err = readErr
		}
	}
	if err == nil {
		s.cursor, s.unknownOffsets = saved, nil
	} else if errors.Is(err, client.ErrOutcomeUnknown) && !slices.Contains(s.unknownOffsets, nextOffset) {
		s.unknownOffsets = append(s.unknownOffsets, nextOffset)
	}
	return err
}

// renewCursor saves the same offset again. It fails only for a conflict, so that an idle tail outlasts a loss of the quorum.
func (s *cursorSaver) renewCursor(ctx context.Context) error {
	err := s.saveOffset(ctx, s.cursor.NextOffset)
	if errors.Is(err, client.ErrVersionConflict) {
		return err
	}
	return nil
}

// waitForStoppedTail waits for a pending write, which ends by itself, but not for the consumer to read it.
func waitForStoppedTail(output *trackedOutput, tailResult <-chan error) error {
	for {
		select {
		case err := <-tailResult:
			return err
		case <-time.After(outputGracePeriod):
			if !output.isWriting.Load() {
				return nil
			}
		}
	}
}

// syncOutputFile keeps a power loss from removing events that the cursor covers.
func syncOutputFile(output io.Writer) error {
	if file, mode := inspectFile(output); mode.IsRegular() {
		return file.Sync()
	}
	return nil
}
