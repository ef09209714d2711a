package eventjson

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

const (
	maxEscapeBytes    = len(`\u0000`)
	escapeLengthShift = 56
)

// escapeTable has, for each byte, its form in a JSON string in the low bytes, and that form's length in the highest byte.
var escapeTable = buildEscapeTable()

func buildEscapeTable() (table [256]uint64) {
	for value := range table {
		escaped := []byte{byte(value)}
		if value < utf8.RuneSelf {
			quoted, _ := jsontext.AppendQuote(nil, escaped) // ASCII is valid UTF-8.
			escaped = quoted[1 : len(quoted)-1]
		}
		var entry [8]byte
		copy(entry[:], escaped)
		table[value] = binary.LittleEndian.Uint64(entry[:]) | uint64(len(escaped))<<escapeLengthShift
	}
	return table
}

// appendEscaped appends text as the content of a JSON string. text may start or end inside a character.
//
// Its loop has no branch on the bytes. jsontext.AppendQuote has one, which the quotes of JSON data make
// unpredictable; see journal/decisions/text-forms.md.
func appendEscaped[Text string | []byte](buffer []byte, text Text) []byte {
	length := len(buffer)
	buffer = slices.Grow(buffer, maxEscapeBytes*len(text)+8)
	for i := range len(text) {
		entry := escapeTable[text[i]]
		binary.LittleEndian.PutUint64(buffer[length:length+8:length+8], entry)
		length += int(entry >> escapeLengthShift)
	}
	return buffer[:length]
}
