package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

// openChangingFile returns both ends of a file that holds content.
func openChangingFile(t *testing.T, content string, isWhole bool) (reader *fileReader, writer *os.File) {
	path := filepath.Join(t.TempDir(), "input")
	writer, createErr := os.Create(path)
	_, writeErr := writer.WriteString(content)
	input, openErr := os.Open(path)
	if err := errors.Join(createErr, writeErr, openErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { input.Close(); writer.Close() })
	return guardFileInput(input, isWhole).(*fileReader), writer
}

func TestFileReaderWaitsForItsWriter(t *testing.T) {
	for expected, isWhole := range map[string]bool{"pay 100\npay 2500\n": false, "pay 100\npay 2500\npay 7": true} {
		reader, writer := openChangingFile(t, "pay 100\npay 25", isWhole)
		reader.pause = func() {
			_, _ = writer.WriteString("00\npay 7") // It fails once the file is closed.
			writer.Close()
		}
		if content, err := io.ReadAll(reader); err != nil || string(content) != expected {
			t.Errorf("read %q with error %v, expected %q", content, err, expected)
		}
	}
}

func TestFileReaderAcceptsOnlyAClosedFileWithoutAFinalNewline(t *testing.T) {
	reader, _ := openChangingFile(t, "a\nb", false)
	if !isLeaseRefused(reader.file) {
		t.Skip("this file system does not report writers")
	}
	reader.writerTimeout = filePollInterval
	events, err := collectEvents(readLines, reader)
	if requireErrorContains(t, err, "open for writing"); len(events) != 1 {
		t.Errorf("got %q, expected only the first line", events)
	}
	reader, writer := openChangingFile(t, "a\nb", false)
	writer.Close()
	if events, err := collectEvents(readLines, reader); err != nil || len(events) != 2 {
		t.Errorf("got %q, %v; expected both lines of the closed file", events, err)
	}
}

func TestFileReaderDetectsTruncation(t *testing.T) {
	for _, replacement := range []string{"", "a longer first line\n"} {
		reader, writer := openChangingFile(t, "pay 100\npay 2500\n", false)
		_, readErr := io.ReadFull(reader, make([]byte, len("pay 100\npay 25")))
		if err := errors.Join(readErr, os.WriteFile(writer.Name(), []byte(replacement), 0o600)); err != nil {
			t.Fatal(err)
		}
		if content, err := io.ReadAll(reader); !errors.Is(err, errFileRewritten) || len(content) > 0 {
			t.Errorf("read %q with error %v, expected nothing and %v", content, err, errFileRewritten)
		}
	}
}
