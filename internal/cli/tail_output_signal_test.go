package cli

import (
	"bytes"
	"context"
	"errors"
	"math"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/client"
)

// limitedWriter accepts remainingCount writes, and fails the later ones with err.
type limitedWriter struct {
	remainingCount int
	err            error
}

func (w *limitedWriter) Write(chunk []byte) (int, error) {
	if w.remainingCount == 0 {
		return 0, w.err
	}
	w.remainingCount--
	return len(chunk), nil
}

func TestCursorFollowsTheWrittenChunksOfAnInterruptedPage(t *testing.T) {
	t.Parallel()
	const from = 10
	page := client.Page{NextOffset: from + 3}
	for offset := client.Offset(from); offset < page.NextOffset; offset++ {
		record := client.Record{Offset: offset}
		record.Data = bytes.Repeat([]byte("x"), atomicWriteBytes)
		page.Records = append(page.Records, record)
	}
	for name, test := range map[string]struct {
		writer   limitedWriter
		expected client.Offset
	}{
		"signal between chunks":         {limitedWriter{2, context.Canceled}, from + 2},
		"signal within a chunk":         {limitedWriter{1, errLineCut}, from + 1},
		"signal before the first chunk": {limitedWriter{0, context.Canceled}, from},
		"failed write":                  {limitedWriter{2, syscall.EIO}, from},
	} {
		// The printer's initial nextOffset must never reach the cursor.
		output := newTrackedOutput(recordPrinter{output: &test.writer, format: formatRaw, remainingCount: math.MaxUint64, nextOffset: 1000}, from)
		_, err := output.printPage(t.Context(), page)
		if offset, _ := output.getDeliveredOffset(); offset != test.expected || !errors.Is(err, test.writer.err) {
			t.Errorf("%s: got offset %d and error %v, expected %d and %v", name, offset, err, test.expected, test.writer.err)
		}
	}
}
