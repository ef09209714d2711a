package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/client"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestCursorRefusesAnOutputThatCouldSkipEvents(t *testing.T) {
	reader, pipe, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	conn := requireValue(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	openFile := func(content string) *os.File {
		file := requireValue(os.OpenFile(filepath.Join(t.TempDir(), "output"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600))
		requireValue(file.WriteString(content))
		return file
	}
	for index, test := range []struct {
		output        *os.File
		savesOnRead   bool
		limit         uint64
		expectedError string
	}{
		{pipe, false, 1, "pass --save-on-read"},
		{pipe, true, 2, ""},
		{pipe, true, 1, "never advance"},
		{requireValue(conn.(*net.TCPConn).File()), true, 2, "network socket"},
		{openFile(""), false, 1, ""},
		{openFile("whole\n"), false, 1, ""},
		{openFile("whole\npart"), false, 1, "partial line"},
	} {
		defer test.output.Close()
		if err := checkCursorOutput(test.output, test.savesOnRead, test.limit); (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("output %d gave error %v, expected %q", index, err, test.expectedError)
		}
	}
}

func TestPartialWriteIsRemovedFromAFile(t *testing.T) {
	file := requireValue(os.OpenFile(filepath.Join(t.TempDir(), "output"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600))
	defer file.Close()
	requireValue(file.WriteString("whole\npart"))
	err := removePartialWrite(file, int64(len("part")))
	if content := string(requireValue(os.ReadFile(file.Name()))); err != nil || content != "whole\n" {
		t.Errorf("the file has %q after error %v, expected only the whole line", content, err)
	}
}

func TestSignalEndsAWriteToAFullPipeBetweenEventsOrSaysThatItDidNot(t *testing.T) {
	interrupted := make(chan struct{})
	close(interrupted)
	for dataBytes, expected := range map[int]error{229: context.Canceled, 100_000: errLineCut} {
		reader, writer, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		defer reader.Close()
		printer := recordPrinter{output: writer, interrupted: interrupted, format: formatRaw, remainingCount: math.MaxUint64}
		err = printer.printRecords(slices.Repeat([]client.Record{{Event: client.Event{Data: make([]byte, dataBytes)}}}, 2_000_000/dataBytes))
		writer.Close()
		byteCount := len(requireValue(io.ReadAll(reader)))
		if !errors.Is(err, expected) || errors.Is(err, context.Canceled) && byteCount%(dataBytes+1) != 0 {
			t.Errorf("events of %d bytes left %d bytes in the pipe with error %v, expected whole lines or %v", dataBytes, byteCount, err, expected)
		}
	}
}

func TestResumeOffsetFollowsTheLastEventInAFullPipe(t *testing.T) {
	const dataBytes, offsetStep = 99, 2
	interrupted := make(chan struct{})
	close(interrupted)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	records := make([]client.Record, 20_000)
	for i := range records {
		records[i].Offset, records[i].Data = client.Offset(offsetStep*(i+1)-1), make([]byte, dataBytes)
	}
	printer := recordPrinter{output: writer, interrupted: interrupted, format: formatRaw, remainingCount: math.MaxUint64}
	err = printer.printRecords(records)
	writer.Close()
	expected := client.Offset(offsetStep * len(requireValue(io.ReadAll(reader))) / (dataBytes + 1))
	if !errors.Is(err, context.Canceled) || printer.nextOffset != expected {
		t.Errorf("nextOffset is %d with error %v, expected %d with context.Canceled", printer.nextOffset, err, expected)
	}
}
