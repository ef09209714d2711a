package kafkarecord

import (
	"slices"
	"strconv"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

const (
	// ExpectedVersionHeader states, in decimal, the version that a record expects of its key. It is not stored as a header.
	ExpectedVersionHeader = "quorlog-expected-version"
	// VersionHeader is the last header that consumers see of a record with a version. It has no effect in a Produce.
	VersionHeader = "quorlog-version"
)

// takeExpectedVersion replaces any ExpectedVersionHeader of produced with its Version.
func takeExpectedVersion(produced *event.Event) error {
	isExpectedVersion := func(header event.Header) bool { return header.Name == ExpectedVersionHeader }
	index := slices.IndexFunc(produced.Headers, isExpectedVersion)
	if produced.Version = 0; index < 0 {
		return nil
	}
	text := produced.Headers[index].Value
	produced.Headers = slices.Delete(produced.Headers, index, index+1)
	expected, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil || slices.ContainsFunc(produced.Headers, isExpectedVersion) {
		return problem.Errorf(problem.InvalidRequest, "the header %s is %.100q, or occurs more than once; set it once, to the key's version in decimal digits", ExpectedVersionHeader, text)
	}
	produced.Version, err = event.ConvertExpectedVersion("the header "+ExpectedVersionHeader, expected)
	return err
}

// formatVersion returns the value of source's VersionHeader and the header's encoded size, or nil and 0.
func formatVersion(source *event.RecordView, buffer *[20]byte) (text []byte, byteCount int) {
	if source.Version == 0 {
		return nil, 0
	}
	text = strconv.AppendUint(buffer[:0], source.Version, 10)
	return text, getFieldSize(len(VersionHeader)) + getFieldSize(len(text))
}
