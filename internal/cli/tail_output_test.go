package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/client"
)

// startPrinting prints one page of eventCount lines to a new pipe or socket, and returns the consumer's end.
func startPrinting(t *testing.T, isSocket bool, eventCount int, limit uint64) (*trackedOutput, *os.File, <-chan error) {
	var descriptors [2]int
	var err error
	if isSocket {
		descriptors, err = syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	} else {
		err = syscall.Pipe2(descriptors[:], syscall.O_CLOEXEC)
	}
	if err != nil {
		t.Fatal(err)
	}
	reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
	t.Cleanup(func() { reader.Close(); writer.Close() })
	page := client.Page{Records: make([]client.Record, eventCount), NextOffset: client.Offset(eventCount)}
	for index := range page.Records {
		page.Records[index].Offset, page.Records[index].Data = client.Offset(index), fmt.Append(nil, index)
	}
	output, result := newTrackedOutput(recordPrinter{output: writer, format: formatRaw, remainingCount: limit}, 0), make(chan error, 1)
	go func() {
		_, err := output.printPage(t.Context(), page)
		result <- err
	}()
	return output, reader, result
}

func consumeLines(t *testing.T, reader io.Reader, lineCount int) {
	for scanner, index := bufio.NewScanner(reader), 0; index < lineCount; index++ {
		if !scanner.Scan() || scanner.Text() != fmt.Sprint(index) {
			t.Fatalf("line %d is %q, with error %v", index, scanner.Text(), scanner.Err())
		}
	}
}

func TestCursorCoversOnlyWhatABufferingConsumerProcessed(t *testing.T) {
	for _, isSocket := range []bool{false, true} {
		for _, receivedCount := range []int{1, 3, 100, 5000} {
			output, reader, result := startPrinting(t, isSocket, 10_000, math.MaxUint64)
			consumeLines(t, reader, receivedCount)
			// This is the save that precedes a SIGKILL.
			periodic, _ := output.getDeliveredOffset()
			reader.Close()
			err := <-result
			final, isClosed := output.getDeliveredOffset()
			// The consumer exited while it was processing its last line.
			highest := client.Offset(receivedCount - 1)
			if lowest := highest - highest/writeGrowthDivisor; periodic > highest || final > highest || final < lowest || !isClosed || !errors.Is(err, syscall.EPIPE) {
				t.Errorf("isSocket=%v: offsets %d and %d with error %v, expected %d to %d", isSocket, periodic, final, err, lowest, highest)
			}
		}
	}
}

func TestCursorStaysAtTheLastEventAfterItIsRead(t *testing.T) {
	for _, limit := range []uint64{500, math.MaxUint64} {
		output, reader, result := startPrinting(t, false, 1000, limit)
		expected := client.Offset(min(limit, 1000) - 1)
		consumeLines(t, reader, int(expected)+1)
		if limit < 1000 {
			reader.Close()
		}
		err := <-result
		if nextOffset, _ := output.getDeliveredOffset(); err != nil || nextOffset != expected {
			t.Errorf("the offset is %d with error %v, expected %d", nextOffset, err, expected)
		}
	}
}

func TestFilteredPageAdvancesTheCursorOnlyBeforeTheFirstEvent(t *testing.T) {
	for eventCount, expected := range map[int]client.Offset{0: 50, 3: 2} {
		output, reader, result := startPrinting(t, false, eventCount, math.MaxUint64)
		consumeLines(t, reader, eventCount)
		firstErr := <-result
		_, err := output.printPage(t.Context(), client.Page{NextOffset: 50})
		if nextOffset, _ := output.getDeliveredOffset(); firstErr != nil || err != nil || nextOffset != expected {
			t.Errorf("after %d events the offset is %d with errors %v and %v, expected %d", eventCount, nextOffset, firstErr, err, expected)
		}
	}
}
