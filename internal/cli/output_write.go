package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// writeLines writes whole lines to output. It returns context.Canceled if the write still blocks
// outputGracePeriod after interrupted is closed; lines must then not be reused.
func writeLines(interrupted <-chan struct{}, output io.Writer, lines []byte) error {
	result := make(chan error, 1)
	go func() {
		count, err := output.Write(lines)
		if err != nil && count > 0 {
			err = errors.Join(err, removePartialWrite(output, int64(count)))
		}
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-interrupted:
	}
	select {
	case err := <-result:
		return err
	case <-time.After(outputGracePeriod):
		return context.Canceled
	}
}

// removePartialWrite truncates the last byteCount bytes of a regular file, unless other bytes follow them.
// The next run's first line would otherwise continue a partial one.
func removePartialWrite(output io.Writer, byteCount int64) error {
	file, mode := inspectFile(output)
	if !mode.IsRegular() {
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
