package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"regexp"
)

const rawFormatRemedy = "or pass --input-format raw to store each line as it is"

var (
	errJSONArray = errors.New("the input is one JSON array, and append takes one event on each line; " +
		"convert it with `jq -c '.[]'`, or pass --whole to store it as one event")
	errMultilineJSON = errors.New("the JSON object does not end on its line, and append takes one event on each line; " +
		"convert the input with `jq -c .`, pass --whole to store it as one event, " + rawFormatRemedy)
	errRecordLine = errors.New("the input is the output of `quorlog read --format jsonl`; pass --input-format jsonl to append its events, " + rawFormatRemedy)

	recordLinePattern = regexp.MustCompile(`^\{"offset":\d+,"request_id":".*","timestamp":"[^"]{30}",`)
)

// readCheckedLines is readLines for an input whose format was not stated. It refuses one whose first
// line shows that its lines are not the events, because stored events cannot be removed.
func readCheckedLines(input io.Reader, emit emitFunc) error {
	isFirstLine := true
	// emitArray is set while the only line so far is a JSON array.
	var emitArray func() error
	err := readLines(input, func(lineNumber int, line []byte) error {
		if emitPrevious := emitArray; emitPrevious != nil {
			emitArray = nil
			if err := emitPrevious(); err != nil {
				return err
			}
		}
		if !isFirstLine {
			return emit(lineNumber, line)
		}
		isFirstLine = false
		if err := checkFirstLine(line); err != nil {
			return addLineNumber(lineNumber, err)
		}
		if !startsWithArray(line) || !json.Valid(line) {
			return emit(lineNumber, line)
		}
		line = bytes.Clone(line)
		emitArray = func() error { return emit(lineNumber, line) }
		return nil
	})
	if emitArray != nil && err == nil {
		return errJSONArray
	}
	return err
}

func checkFirstLine(line []byte) error {
	switch isIncomplete := isIncompleteJSON(line); {
	case isIncomplete && startsWithArray(line):
		return errJSONArray
	case isIncomplete:
		return errMultilineJSON
	case recordLinePattern.Match(line):
		return errRecordLine
	}
	return nil
}

func startsWithArray(line []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(line), []byte("[")) }

// isIncompleteJSON reports whether line, which is not blank, is a proper prefix of a JSON object or array.
func isIncompleteJSON(line []byte) bool {
	firstByte := bytes.TrimSpace(line)[0]
	return (firstByte == '{' || firstByte == '[') && errors.Is(json.NewDecoder(bytes.NewReader(line)).Decode(new(json.RawMessage)), io.ErrUnexpectedEOF)
}
