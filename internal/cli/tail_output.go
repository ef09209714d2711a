package cli

import (
	"bytes"
	"context"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/client"
)

// atomicWriteBytes is PIPE_BUF. A write of at most this size is all or nothing, so a signal that
// arrives while the pipe is full leaves no event in it that the cursor does not cover.
const atomicWriteBytes = 4096

// outputMark states that the first byteCount bytes of output hold the events before nextOffset.
type outputMark struct {
	byteCount  int64
	nextOffset client.Offset
}

// trackedOutput prints pages on one goroutine, and tells another how far they have been delivered.
type trackedOutput struct {
	destination io.Writer
	// printer formats events into pending.
	printer     recordPrinter
	pending     bytes.Buffer
	queuedBytes int64

	mutex           sync.Mutex
	writtenBytes    int64
	marks           []outputMark
	deliveredOffset client.Offset
}

func newTrackedOutput(printer recordPrinter, from client.Offset) *trackedOutput {
	output := &trackedOutput{destination: printer.output, printer: printer, deliveredOffset: from}
	output.printer.output = &output.pending
	return output
}

// printPage is recordPrinter.printPage that stops between two writes when ctx ends.
func (o *trackedOutput) printPage(ctx context.Context, page client.Page) (isDone bool, err error) {
	o.getDeliveredOffset(false) // Discards the marks that are no longer needed.
	for i := 0; i < len(page.Records) && o.printer.remainingCount > 0; i++ {
		previousLength := o.pending.Len()
		if err := o.printer.printRecords(page.Records[i : i+1]); err != nil {
			return false, err
		}
		o.addMark(o.pending.Len()-previousLength, page.Records[i].Offset+1)
		if o.pending.Len() > atomicWriteBytes {
			if err := o.writePending(previousLength); err != nil || ctx.Err() != nil {
				return true, err
			}
		}
	}
	if o.printer.remainingCount > 0 {
		o.addMark(0, page.NextOffset)
	}
	return o.printer.remainingCount == 0, o.writePending(o.pending.Len())
}

func (o *trackedOutput) addMark(addedBytes int, nextOffset client.Offset) {
	o.queuedBytes += int64(addedBytes)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if addedBytes == 0 && len(o.marks) > 0 {
		o.marks = o.marks[:len(o.marks)-1]
	}
	o.marks = append(o.marks, outputMark{byteCount: o.queuedBytes, nextOffset: nextOffset})
}

func (o *trackedOutput) writePending(byteCount int) error {
	writtenCount, err := o.destination.Write(o.pending.Next(byteCount))
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.writtenBytes += int64(writtenCount)
	return err
}

// getDeliveredOffset returns the offset after the last event that is completely written. Bytes
// that are still in a pipe count only if isFinal is true and a process can still read them.
func (o *trackedOutput) getDeliveredOffset(isFinal bool) (nextOffset client.Offset, isPipeClosed bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	unreadBytes, isPipeClosed := inspectPipe(o.destination)
	if isFinal && !isPipeClosed {
		unreadBytes = 0
	}
	for len(o.marks) > 0 && o.marks[0].byteCount <= o.writtenBytes-int64(unreadBytes) {
		o.deliveredOffset, o.marks = o.marks[0].nextOffset, o.marks[1:]
	}
	return o.deliveredOffset, isPipeClosed
}

// inspectPipe returns zero values unless output is a pipe, on which neither system call can fail.
func inspectPipe(output io.Writer) (unreadBytes int, isClosed bool) {
	file, isFile := output.(*os.File)
	if !isFile {
		return 0, false
	}
	if info, err := file.Stat(); err != nil || info.Mode().Type() != os.ModeNamedPipe {
		return 0, false
	}
	descriptors := []unix.PollFd{{Fd: int32(file.Fd())}}
	_, _ = unix.Poll(descriptors, 0)
	unreadBytes, _ = unix.IoctlGetInt(int(file.Fd()), unix.TIOCINQ)
	return unreadBytes, descriptors[0].Revents&unix.POLLERR != 0
}
