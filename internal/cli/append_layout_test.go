package cli

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/client"
)

func TestJSONDocumentIsRefusedBeforeAnyLineIsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for input, expected := range map[string]string{
			`[{"a":1},{"a":2}]`:                                      "one JSON array",
			"\ufeff\r\n [{\"a\":1}]\r\n\r\n":                         "one JSON array",
			"[\n  {\"a\": 1}\n]\n":                                   "one JSON array",
			"[{\"a\":1},\n{\"a\":2}]\n":                              "one JSON array",
			"[" + strings.Repeat(`{"a":1},`, client.MaxEventBytes/4): "one JSON array",
			"{\n  \"a\": 1\n}\n":                                     "does not end on its line",
		} {
			events, err := collectEvents(readCheckedLines, strings.NewReader(input))
			if requireErrorContains(t, err, expected); len(events) > 0 {
				t.Errorf("%.30q gave the events %.30q", input, events)
			}
		}
		for _, expected := range [][]string{{"[1]", "[2]", "["}, {"[info] started"}, {"{a}"}} {
			if events, err := collectEvents(readCheckedLines, strings.NewReader(strings.Join(expected, "\n")+"\n")); err != nil || !slices.Equal(events, expected) {
				t.Errorf("got %q and error %v, expected %q", events, err, expected)
			}
		}
	})
}

func TestJSONArrayIsRefusedWhenItsPipeClosesLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		time.AfterFunc(time.Hour, func() { writer.Close() })
		if events, err := collectEvents(readCheckedLines, io.MultiReader(strings.NewReader("[1]\n"), reader)); !errors.Is(err, errJSONArray) || len(events) > 0 {
			t.Fatalf("got %q and error %v, expected only %v", events, err, errJSONArray)
		}
	})
}
