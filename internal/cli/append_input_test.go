package cli

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/quorlog/quorlog/client"
)

func collectEvents(readInput func(io.Reader, emitFunc) error, input io.Reader) (events []string, err error) {
	err = readInput(input, func(_ int, data []byte) error {
		events = append(events, string(data))
		return nil
	})
	return events, err
}

func requireErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v, expected one that contains %q", err, expected)
	}
}

func TestReadLinesIgnoresLineEndingsBlankLinesAndChunking(t *testing.T) {
	expected := []string{" first\t", "zweite Größe"}
	for _, input := range []string{
		" first\t\nzweite Größe\n",
		" first\t\nzweite Größe",
		" first\t\r\nzweite Größe\r\n",
		"\ufeff first\t\n\ufeffzweite Größe\n",
		"\ufeff\r\n first\t\n\n \t\nzweite Größe\n\n",
	} {
		for _, reader := range []io.Reader{strings.NewReader(input), iotest.OneByteReader(strings.NewReader(input))} {
			if events, err := collectEvents(readLines, reader); err != nil || !slices.Equal(events, expected) {
				t.Errorf("readLines(%q) = %q, %v; expected %q", input, events, err, expected)
			}
		}
	}
}

func TestReadLinesNamesTheLineAndTheCause(t *testing.T) {
	for expected, input := range map[string]string{
		"line 1: the input is UTF-16": "\xff\xfea\x00\n\x00",
		"line 1: found a NUL byte":    "a\x00\n\x00",
		"line 2: found a CR":          "a\nb\rc\r",
		"line 3: the line exceeds":    "a\n\n" + strings.Repeat("x", 2*client.MaxEventBytes),
	} {
		_, err := collectEvents(readLines, strings.NewReader(input))
		requireErrorContains(t, err, expected)
	}
}

func TestReadLinesAcceptsTheLargestEvent(t *testing.T) {
	line := strings.Repeat("x", client.MaxEventBytes)
	if events, err := collectEvents(readLines, strings.NewReader("\ufeff"+line+"\r\n")); err != nil || !slices.Equal(events, []string{line}) {
		t.Fatalf("got %d events and error %v, expected the line", len(events), err)
	}
}

func TestReadLinesDropsThePartialLineBeforeAReadError(t *testing.T) {
	events, err := collectEvents(readLines, io.MultiReader(strings.NewReader("whole\npart"), iotest.ErrReader(io.ErrNoProgress)))
	if !errors.Is(err, io.ErrNoProgress) || !slices.Equal(events, []string{"whole"}) {
		t.Fatalf("got %q, %v; expected only the whole line, and the read error", events, err)
	}
}

func TestReadWholeKeepsEveryByteUpToTheLimit(t *testing.T) {
	input := "\ufeff\x00\r\n\n\xff"
	if events, err := collectEvents(readWhole, strings.NewReader(input)); err != nil || !slices.Equal(events, []string{input}) {
		t.Errorf("readWhole(%q) = %q, %v", input, events, err)
	}
	_, err := collectEvents(readWhole, strings.NewReader(strings.Repeat("x", client.MaxEventBytes+1)))
	requireErrorContains(t, err, "exceeds the limit")
}

func TestReadLinesRefusesALastLineThatItsWriterDidNotFinish(t *testing.T) {
	for expected, lastLine := range map[string]string{
		"line 2: the input ends inside a JSON value":             `{"total": 25`,
		"line 2: the input ends without a newline at a multiple": strings.Repeat("x", writerBufferBytes-len("whole\n")),
	} {
		events, err := collectEvents(readLines, strings.NewReader("whole\n"+lastLine))
		if requireErrorContains(t, err, expected); !slices.Equal(events, []string{"whole"}) {
			t.Errorf("got %.20q, expected only the whole line", events)
		}
		if events, err := collectEvents(readLines, strings.NewReader("whole\n"+lastLine+"\n")); err != nil || len(events) != 2 {
			t.Errorf("with a newline: got %d events and error %v, expected 2", len(events), err)
		}
	}
	for _, lastLine := range []string{`{"total": 25}`, "[info] done", `"quoted`, `["` + strings.Repeat("x", writerBufferBytes-10) + `"]`} {
		if events, err := collectEvents(readLines, strings.NewReader("whole\n"+lastLine)); err != nil || len(events) != 2 {
			t.Errorf("%.20q: got %d events and error %v, expected 2", lastLine, len(events), err)
		}
	}
}

func TestPipeStoresALineWithoutNewlineOnlyIfItIsCompleteJSON(t *testing.T) {
	for input, test := range map[string]struct {
		expected      []string
		expectedError error
	}{
		"whole\npart":  {[]string{"whole"}, errPipeEnded},
		"part":         {nil, errPipeEnded},
		"whole\n{}":    {[]string{"whole", "{}"}, nil},
		"whole\r\n \r": {[]string{"whole"}, nil},
	} {
		if events, err := collectEvents(readLines, &pipeReader{input: strings.NewReader(input)}); !errors.Is(err, test.expectedError) || !slices.Equal(events, test.expected) {
			t.Errorf("%q gave %q and error %v, expected %q and %v", input, events, err, test.expected, test.expectedError)
		}
	}
}

func TestWholePipeIsDroppedAfterASignal(t *testing.T) {
	interrupted := make(chan struct{})
	close(interrupted)
	if events, err := collectEvents(readWhole, &pipeReader{input: strings.NewReader("part"), interrupted: interrupted, isWhole: true}); !errors.Is(err, context.Canceled) || len(events) > 0 {
		t.Errorf("got %q and error %v, expected only %v", events, err, context.Canceled)
	}
}
