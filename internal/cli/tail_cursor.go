package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// printFromCursor is printTail from the named cursor, which it creates at start if necessary, and
// advances as events reach the output. It fails if another client changes the cursor.
func printFromCursor(ctx context.Context, cluster *client.Client, name string, start client.ReadRequest, printer *recordPrinter) error {
	cursor, err := openCursor(ctx, cluster, name, start)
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
		tailResult <- followTail(tailCtx, cluster, client.TailRequest{From: cursor.NextOffset, Until: start.Until, Filter: start.Filter}, &output.printer, func(page client.Page) (bool, error) {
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

func openCursor(ctx context.Context, cluster *client.Client, name string, start client.ReadRequest) (client.Cursor, error) {
	cursor, err := cluster.GetCursor(ctx, name)
	if !errors.Is(err, client.ErrNotFound) {
		return cursor, err
	}
	if !start.Since.IsZero() {
		// The start is stored as soon as it is final, so that a restart skips nothing.
		start.From, err = findCursorPosition(ctx, cluster, start.Since)
		for errors.Is(err, errTimeInFuture) && notify.Sleep(ctx, min(time.Until(start.Since), futureTimePollInterval)) {
			start.From, err = findCursorPosition(ctx, cluster, start.Since)
		}
		if err != nil {
			return cursor, err
		}
	}
	return cluster.AdvanceCursor(ctx, cursor, start.From)
}

// saveProgress saves periodically, and once more after the tail has ended.
func saveProgress(ctx context.Context, cluster *client.Client, cursor client.Cursor, output *trackedOutput, tailResult <-chan error) (tailErr error) {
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
		if nextOffset == cursor.NextOffset {
			continue
		}
		err := syncOutputFile(output.printer.output)
		if err == nil {
			cursor, err = cluster.AdvanceCursor(context.WithoutCancel(ctx), cursor, nextOffset)
		}
		if err != nil {
			return fmt.Errorf("%w\nThe events before offset %d were printed, and the cursor may not show that", cmp.Or(tailErr, err), nextOffset)
		}
	}
	return tailErr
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
