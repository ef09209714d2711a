package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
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
		expectedError string
	}{
		{pipe, false, "pass --save-on-read"},
		{pipe, true, ""},
		{requireValue(conn.(*net.TCPConn).File()), true, "network socket"},
		{openFile(""), false, ""},
		{openFile("whole\n"), false, ""},
		{openFile("whole\npart"), false, "partial line"},
	} {
		defer test.output.Close()
		if err := checkCursorOutput(test.output, test.savesOnRead); (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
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

func TestSignalEndsAWriteToAFullPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	interrupted := make(chan struct{})
	close(interrupted)
	if err := writeLines(interrupted, writer, make([]byte, 8<<20)); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected %v", err, context.Canceled)
	}
}
