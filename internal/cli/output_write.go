package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

var errLineCut = errors.New("the output blocked after a signal, so its last line may be incomplete")

// writeLines writes chunks, each of which has whole lines. If they still block outputGracePeriod after interrupted is closed,
// it returns context.Canceled between two chunks, or else errLineCut. chunks must then not be reused.
func writeLines(interrupted <-chan struct{}, output io.Writer, chunks ...[]byte) error {
	var mutex sync.Mutex
	var pending []byte
	var isStopped bool
	startChunk := func(chunk []byte) bool {
		mutex.Lock()
		defer mutex.Unlock()
		pending = chunk
		return !isStopped
	}
	result := make(chan error, 1)
	go func() { result <- writeChunks(output, chunks, startChunk) }()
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
	_, mode := inspectFile(output)
	mutex.Lock()
	isStopped = true
	isAtomic := mode == os.ModeNamedPipe && len(pending) <= atomicWriteBytes
	mutex.Unlock()
	if isAtomic {
		return context.Canceled
	}
	select {
	case err := <-result:
		return err
	case <-time.After(lineCompletionTimeout):
		return errLineCut
	}
}

func writeChunks(output io.Writer, chunks [][]byte, startChunk func([]byte) bool) error {
	for _, chunk := range chunks {
		if !startChunk(chunk) {
			return context.Canceled
		}
		if count, err := output.Write(chunk); err != nil {
			return errors.Join(err, removePartialWrite(output, int64(count)))
		}
	}
	return nil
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
