package cli

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/quorlog/quorlog/client"
)

// trackedOutput prints pages on one goroutine, and tells another how far they have been delivered.
//
// A consumer may read a whole pipe into its buffer and exit after the first event, so having read
// a write proves nothing. Reading the next write proves that it has processed the previous one.
// Each write therefore waits until the one before it is read, and the last of a page is one event.
// Nothing proves that this newest event is processed, so the next run prints it again.
type trackedOutput struct {
	printer recordPrinter
	// queue is nil for a file or a terminal, where an event is delivered once it is written.
	queue        *outputQueue
	writtenCount int
	// isWriting is true during a write, and stays true if that fails, so that its error is awaited.
	isWriting atomic.Bool

	mutex           sync.Mutex
	processedOffset client.Offset
}

func newTrackedOutput(printer recordPrinter, from client.Offset) *trackedOutput {
	return &trackedOutput{printer: printer, queue: findOutputQueue(printer.output), processedOffset: from}
}

// printPage is recordPrinter.printPage that stops after a write of one event when ctx ends.
func (o *trackedOutput) printPage(ctx context.Context, page client.Page) (isDone bool, err error) {
	records := page.Records[:min(uint64(len(page.Records)), o.printer.remainingCount)]
	for len(records) > 0 {
		count := o.selectWriteCount(records, ctx.Err() != nil)
		if err := o.writeRecords(records[:count]); err != nil {
			return true, err
		}
		if records = records[count:]; count == 1 && ctx.Err() != nil {
			break
		}
	}
	if isDone = len(records) > 0 || o.printer.remainingCount == 0; !isDone && (o.queue == nil || o.writtenCount == 0) {
		o.setProcessedOffset(page.NextOffset)
	}
	return isDone, nil
}

func (o *trackedOutput) selectWriteCount(records []client.Record, isStopping bool) (count int) {
	if o.queue == nil {
		return len(records)
	} else if isStopping {
		return 1
	}
	for byteCount := 0; count < min(len(records)-1, o.writtenCount/writeGrowthDivisor); count++ {
		if byteCount += records[count].Size() + len(records[count].RequestID) + recordOverheadBytes; byteCount > maxQueuedBytes {
			break
		}
	}
	return max(count, 1)
}

// writeRecords returns once the consumer has read records.
func (o *trackedOutput) writeRecords(records []client.Record) error {
	o.isWriting.Store(true)
	previousOffset := o.printer.nextOffset
	err := o.printer.printRecords(records)
	// The printer advances only past whole lines, also if a signal stops it within records.
	if err != nil && o.queue == nil && o.printer.nextOffset != previousOffset {
		o.setProcessedOffset(o.printer.nextOffset)
	}
	if o.isWriting.Store(err != nil); err == nil && o.queue != nil {
		err = o.queue.waitUntilEmpty()
	}
	if err != nil {
		return err
	}
	if o.writtenCount += len(records); o.queue == nil {
		o.setProcessedOffset(o.printer.nextOffset)
	} else {
		o.setProcessedOffset(records[0].Offset)
	}
	return nil
}

func (o *trackedOutput) setProcessedOffset(offset client.Offset) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.processedOffset = offset
}

// getDeliveredOffset returns the offset to save.
func (o *trackedOutput) getDeliveredOffset() (nextOffset client.Offset, isConsumerClosed bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.processedOffset, o.queue != nil && o.queue.waitForClose(0)
}
