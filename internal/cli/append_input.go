package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/quorlog/quorlog/client"
)

const (
	utf8BOM = "\xef\xbb\xbf"

	unterminatedLineRemedy = "so its writer may have failed; repeat the input completely, end the line with a newline to store it as it is, " +
		"or pass --whole to store all of the input as one event"
)

// emitFunc receives the data of one event, which is valid only during the call. lineNumber
// counts from 1, and is 0 if the input is not split into lines.
type emitFunc func(lineNumber int, data []byte) error

// readWhole emits all of input as one event.
func readWhole(input io.Reader, emit emitFunc) error {
	data, err := io.ReadAll(io.LimitReader(input, client.MaxEventBytes+1))
	if err != nil {
		return err
	}
	if len(data) > client.MaxEventBytes {
		return fmt.Errorf("the input exceeds the limit of %d bytes for one event; split it", client.MaxEventBytes)
	}
	return emit(0, data)
}

// readLines emits each non-blank line as soon as it is complete, without its LF or CRLF, and
// without a UTF-8 byte order mark, which concatenated files can have on any line.
func readLines(input io.Reader, emit emitFunc) error {
	return readLongLines(input, client.MaxEventBytes, emit)
}

func readLongLines(input io.Reader, maxLineBytes int, emit emitFunc) error {
	// bufio.Scanner would emit the partial line before a read error, and it would be stored.
	reader := bufio.NewReaderSize(input, len(utf8BOM)+maxLineBytes+len("\r\n"))
	for lineNumber, totalBytes, isLast := 1, 0, false; !isLast; lineNumber++ {
		line, err := reader.ReadSlice('\n')
		isPipeEnd := errors.Is(err, errPipeEnded)
		isLast = isPipeEnd || errors.Is(err, io.EOF)
		isTooLong := errors.Is(err, bufio.ErrBufferFull)
		if err != nil && !isLast && !isTooLong {
			return err
		}
		totalBytes += len(line)
		line = bytes.TrimRight(bytes.TrimPrefix(line, []byte(utf8BOM)), "\r\n")
		if err := checkLine(line, isTooLong); err != nil {
			return addLineNumber(lineNumber, err)
		}
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		if isLast {
			if err := checkUnterminatedLine(line, lineNumber, totalBytes, isPipeEnd); err != nil {
				return addLineNumber(lineNumber, err)
			}
		}
		if err := emit(lineNumber, line); err != nil {
			return err
		}
	}
	return nil
}

// checkLine rejects input that splitting at LF would turn into the wrong events.
func checkLine(line []byte, isTooLong bool) error {
	const wholeRemedy = "or pass --whole to store the input as one event"
	switch {
	case bytes.HasPrefix(line, []byte("\xff\xfe")) || bytes.HasPrefix(line, []byte("\xfe\xff")):
		return errors.New("the input is UTF-16; convert it with `iconv -f UTF-16 -t UTF-8`, " + wholeRemedy)
	case bytes.IndexByte(line, 0) >= 0:
		return errors.New("found a NUL byte, so the input is binary or UTF-16; convert it to UTF-8, " + wholeRemedy)
	case bytes.IndexByte(line, '\r') >= 0:
		return errors.New("found a CR without an LF; convert the line endings with `tr '\\r' '\\n'`, " + wholeRemedy)
	case isTooLong && startsWithArray(line) && isIncompleteJSON(line):
		return fmt.Errorf("the line is one JSON array that exceeds the limit of %d bytes for one event; put each element on its own line with `jq -c '.[]'`", client.MaxEventBytes)
	case isTooLong:
		return fmt.Errorf("the line exceeds the limit of %d bytes for one event; split it", client.MaxEventBytes)
	}
	return nil
}

// checkUnterminatedLine rejects a last line without a newline if its writer may have died in it.
func checkUnterminatedLine(line []byte, lineNumber, totalBytes int, isPipeEnd bool) error {
	switch {
	case isIncompleteJSON(line):
		return errors.New("the input ends inside a JSON value, " + unterminatedLineRemedy)
	case (line[0] == '{' || line[0] == '[') && json.Valid(line):
		return nil
	case isPipeEnd:
		return errPipeEnded
	case lineNumber > 1 && totalBytes%writerBufferBytes == 0:
		return fmt.Errorf("the input ends without a newline at a multiple of %d bytes, %s", writerBufferBytes, unterminatedLineRemedy)
	}
	return nil
}

func addLineNumber(lineNumber int, err error) error {
	if lineNumber == 0 || err == nil {
		return err
	}
	return fmt.Errorf("line %d: %w", lineNumber, err)
}
