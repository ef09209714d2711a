package eventjson

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

func isEmbeddableByLibrary(data []byte) bool {
	if bytes.ContainsAny(data, "\r\n") || len(bytes.Trim(data, " \t")) < len(data) || json.Unmarshal(data, new(any)) != nil {
		return false
	}
	for decoder := jsontext.NewDecoder(bytes.NewReader(data)); decoder.StackDepth() <= maxEmbeddedDepth; {
		if _, err := decoder.ReadToken(); err != nil {
			return true
		}
	}
	return false
}

func FuzzIsEmbeddableAgreesWithTheLibrary(f *testing.F) {
	for data := range fieldsByData {
		f.Add([]byte(data))
	}
	var members strings.Builder
	for i := range 1000 {
		fmt.Fprintf(&members, `"%d":0,`, i)
	}
	for _, data := range append(strings.Fields(`- -0 01 1. .5 1e 1E+2 1e999 1e-999 tru nulll [1,] [,] [ ] { {a":1} {"a"} {"a":} {"a":1,} {"a":1,"\u0061":2} {"a":{"a":[]}} "\ "\" "\x" "\\" "ééééééé\"" "\ud83d\udce6"`),
		"\"12345\t678\"", "{ \"a\"\t: [ true , false ] }", strings.Repeat("9", maxFiniteDigits), strings.Repeat("9", maxFiniteDigits+1),
		"{"+members.String()+`"a":0}`, "{"+members.String()+`"7":0}`) {
		f.Add([]byte(data))
	}
	for _, depth := range []int{maxEmbeddedDepth, maxEmbeddedDepth + 1} {
		f.Add([]byte(strings.Repeat("[", depth) + strings.Repeat("]", depth)))
		f.Add([]byte(strings.Repeat(`{"a":`, depth) + "1" + strings.Repeat("}", depth)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if actual, expected := utf8.Valid(data) && isEmbeddable(data), isEmbeddableByLibrary(data); actual != expected {
			t.Fatalf("isEmbeddable(%.300q) = %t, expected %t", data, actual, expected)
		}
	})
}
