package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var errLineCut = errors.New("the output blocked after a signal, so its last line may be incomplete")

// writeLines writes chunks, each of which has whole lines. If they still block outputGracePeriod after interrupted is closed,
// it returns context.Canceled between two chunks, or else errLineCut. chunks must then not be reused.
// writtenCount is the number of chunks whose write has succeeded.
func writeLines(interrupted <-chan struct{}, output io.Writer, chunks ...[]byte) (writtenCount int, err error) {
	writer := chunkWriter{output: output}
	result := make(chan error, 1)
	go func() { result <- writer.writeChunks(chunks) }()
	err = writer.waitForResult(interrupted, result)
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.writtenCount, err
}

// chunkWriter is the state that writeLines shares with the goroutine that writes.
type chunkWriter struct {
	output io.Writer

	mutex sync.Mutex
	// pending is the chunk whose write has started and not yet succeeded, or nil.
	pending      []byte
	writtenCount int
	isStopped    bool
}

func (w *chunkWriter) waitForResult(interrupted <-chan struct{}, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-interrupted:
	}
	select {
	case err := <-result:
		return err
	case <-time.After(outputGracePeriod):
	}
	_, mode := inspectFile(w.output)
	w.mutex.Lock()
	w.isStopped = true
	pending := w.pending
	w.mutex.Unlock()
	timeout, timeoutErr := lineCompletionTimeout, errLineCut
	if pending == nil {
		return context.Canceled
	} else if mode == os.ModeNamedPipe && len(pending) <= atomicWriteBytes {
		// The pipe had room for this write, so it blocks only if another process has filled the pipe.
		timeout, timeoutErr = outputGracePeriod, context.Canceled
	}
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		return timeoutErr
	}
}

func (w *chunkWriter) writeChunks(chunks [][]byte) error {
	file, mode := inspectFile(w.output)
	for _, chunk := range chunks {
		// A blocked write cannot be canceled, and could succeed after writeLines has returned its count.
		if mode == os.ModeNamedPipe && len(chunk) <= atomicWriteBytes {
			waitUntilWritable(file)
		}
		w.mutex.Lock()
		w.pending = chunk
		isStopped := w.isStopped
		w.mutex.Unlock()
		if isStopped {
			return context.Canceled
		}
		if count, err := w.output.Write(chunk); err != nil {
			return errors.Join(err, removePartialWrite(w.output, int64(count)))
		}
		w.mutex.Lock()
		w.pending, w.writtenCount = nil, w.writtenCount+1
		w.mutex.Unlock()
	}
	return nil
}

// waitUntilWritable also returns if the pipe has no reader or the poll fails. The next write reports that.
func waitUntilWritable(pipe *os.File) {
	connection, err := pipe.SyscallConn()
	if err != nil {
		return
	}
	descriptor := int32(-1)
	// The poll runs outside Control, where it would block Close.
	if connection.Control(func(fd uintptr) { descriptor = int32(fd) }) != nil {
		return
	}
	for {
		if _, err := unix.Poll([]unix.PollFd{{Fd: descriptor, Events: unix.POLLOUT}}, -1); !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

// removePartialWrite truncates the last byteCount bytes of a regular file, unless other bytes follow them.
// The next run's first line would otherwise continue a partial one.
func removePartialWrite(output io.Writer, byteCount int64) error {
	file, mode := inspectFile(output)
	if !mode.IsRegular() || byteCount == 0 {
		return nil
	}
	start, err := file.Seek(-byteCount, io.SeekCurrent)
	if err != nil {
		return err
	}
	if info, err := file.Stat(); err != nil || info.Size() != start+byteCount {
		return err
	}
	return file.Truncate(start)
}

// checkLastLine fails if the regular file ends in a partial line, as after a power loss.
func checkLastLine(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	// The descriptor is usually write-only.
	readable, err := os.Open(fmt.Sprint("/proc/self/fd/", file.Fd()))
	if err != nil {
		return nil // A service manager may have opened a file that this user cannot read.
	}
	defer readable.Close()
	var lastByte [1]byte
	if _, err := readable.ReadAt(lastByte[:], info.Size()-1); err != nil || lastByte[0] == '\n' {
		return err
	}
	return errors.New("the output file ends in a partial line, which the next event would continue; " +
		"if an earlier run was cut off, delete that line with `sed -i '$d' FILE`, because its event is printed again; otherwise end it with a newline")
}
