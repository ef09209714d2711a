package cli

import (
	"io"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
)

func TestLogWriterDropsAndCountsRecordsWhileItsOutputIsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 5000
		record := strings.Repeat("x", 1023) + "\n"
		pipeReader, pipeWriter := io.Pipe()
		writer := &logWriter{output: pipeWriter}
		for range recordCount {
			if _, err := io.WriteString(writer, record); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
		}
		writer.flush()

		go func() {
			writer.flush()
			pipeWriter.Close()
		}()
		output, err := io.ReadAll(pipeReader)
		match := regexp.MustCompile(`dropped_count=(\d+)\n$`).FindSubmatch(output)
		if err != nil || match == nil {
			t.Fatalf("the output does not end with dropped_count; error: %v", err)
		}
		droppedCount, _ := strconv.Atoi(string(match[1]))
		if writtenCount := strings.Count(string(output), record); writtenCount+droppedCount != recordCount {
			t.Errorf("%d records were written and %d dropped, expected %d in all", writtenCount, droppedCount, recordCount)
		}
	})
}
