package eventjson

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"
)

const (
	// maxEmbeddedDepth leaves a page well within the nesting limits of JSON parsers.
	maxEmbeddedDepth = 32
	// maxFiniteDigits is the length up to which a number without an exponent is a finite float64.
	maxFiniteDigits = 308
	// invalidIndex is what the skip functions return for invalid input. Otherwise they return the index after the value.
	invalidIndex = -1
)

// isEmbeddable reports whether data, which is valid UTF-8, can stand unchanged as a value in a line of JSON.
//
// One event that a reader's parser refuses would make the whole page unreadable. So this also excludes
// what strict parsers refuse: repeated names, lone surrogates, numbers beyond float64 and deep nesting.
// jsontext.Value.IsValid checks only the first two, and is slower; see journal/decisions/text-forms.md.
func isEmbeddable(data []byte) bool { return skipValue(data, 0, 0) == len(data) }

// getByte returns 0, which JSON does not contain, for an index outside data.
func getByte(data []byte, index int) byte {
	if uint(index) < uint(len(data)) {
		return data[index]
	}
	return 0
}

// skipSpaces does not skip line breaks.
func skipSpaces(data []byte, index int) int {
	for uint(index) < uint(len(data)) && (data[index] == ' ' || data[index] == '\t') {
		index++
	}
	return index
}

func skipValue(data []byte, index, depth int) int {
	switch getByte(data, index) {
	case '"':
		end, _ := skipString(data, index)
		return end
	case '{':
		return skipObject(data, index, depth+1)
	case '[':
		return skipArray(data, index, depth+1)
	case 't':
		return skipLiteral(data, index, "true")
	case 'f':
		return skipLiteral(data, index, "false")
	case 'n':
		return skipLiteral(data, index, "null")
	}
	return skipNumber(data, index)
}

func skipLiteral(data []byte, index int, literal string) int {
	if !bytes.HasPrefix(data[index:], []byte(literal)) {
		return invalidIndex
	}
	return index + len(literal)
}

func skipArray(data []byte, index, depth int) int {
	if depth > maxEmbeddedDepth {
		return invalidIndex
	}
	if end := skipSpaces(data, index+1); getByte(data, end) == ']' {
		return end + 1
	}
	for hasElement := true; hasElement; hasElement = getByte(data, index) == ',' {
		index = skipSpaces(data, skipValue(data, skipSpaces(data, index+1), depth))
	}
	if getByte(data, index) != ']' {
		return invalidIndex
	}
	return index + 1
}

// skipObject takes names with equal 64-bit hashes as equal. A collision only selects the text form.
func skipObject(data []byte, index, depth int) int {
	if depth > maxEmbeddedDepth {
		return invalidIndex
	}
	if end := skipSpaces(data, index+1); getByte(data, end) == '}' {
		return end + 1
	}
	// The Bloom filter proves for most objects that nameHashes need not be compared.
	var bloomFilter [8]uint64
	nameHashes, mayRepeat := make([]uint64, 0, 32), false
	for hasMember := true; hasMember; hasMember = getByte(data, index) == ',' {
		start := skipSpaces(data, index+1)
		end, hasEscape := skipString(data, start)
		if index = skipSpaces(data, end); getByte(data, index) != ':' || data[start] != '"' {
			return invalidIndex
		}
		name := data[start+1 : end-1]
		if hasEscape {
			name, _ = jsontext.AppendUnquote(nil, data[start:end]) // skipString has validated it.
		}
		hash := xxh3.Hash(name)
		word, mask := &bloomFilter[hash>>61], uint64(1)<<(hash&63)|1<<(hash>>6&63)
		nameHashes, mayRepeat = append(nameHashes, hash), mayRepeat || *word&mask == mask
		*word |= mask
		index = skipSpaces(data, skipValue(data, skipSpaces(data, index+1), depth))
	}
	if getByte(data, index) != '}' || mayRepeat && hasDuplicate(nameHashes) {
		return invalidIndex
	}
	return index + 1
}

func hasDuplicate(hashes []uint64) bool {
	slices.Sort(hashes)
	return len(slices.Compact(hashes)) < len(hashes)
}

// skipString does not check the opening quote at start.
func skipString(data []byte, start int) (end int, hasEscape bool) {
	end = findSpecialByte(data, start+1)
	for ; getByte(data, end) == '\\'; end = findSpecialByte(data, end+2) {
		hasEscape = true
	}
	if getByte(data, end) != '"' || hasEscape && !jsontext.Value(data[start:end+1]).IsValid() {
		return invalidIndex, false
	}
	return end + 1, hasEscape
}

// findSpecialByte returns the index of the next quote, backslash or control character, or one outside data.
func findSpecialByte(data []byte, index int) int {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	for ; index+8 <= len(data); index += 8 {
		word := binary.LittleEndian.Uint64(data[index:])
		// Each subtraction sets the high bit of the first ASCII byte that is below its subtrahend.
		matches := (word - ' '*lowBits) | ((word ^ '"'*lowBits) - lowBits) | ((word ^ '\\'*lowBits) - lowBits)
		if matches &= highBits &^ word; matches != 0 {
			return index + bits.TrailingZeros64(matches)/8
		}
	}
	for index < len(data) && data[index] >= ' ' && data[index] != '"' && data[index] != '\\' {
		index++
	}
	return index
}

func skipNumber(data []byte, start int) int {
	index := start
	if getByte(data, index) == '-' {
		index++
	}
	if getByte(data, index) == '0' {
		index++
	} else {
		index = skipDigits(data, index)
	}
	if getByte(data, index) == '.' {
		index = skipDigits(data, index+1)
	}
	hasExponent := getByte(data, index) == 'e' || getByte(data, index) == 'E'
	if hasExponent {
		if index++; getByte(data, index) == '+' || getByte(data, index) == '-' {
			index++
		}
		index = skipDigits(data, index)
	}
	if index != invalidIndex && (hasExponent || index-start > maxFiniteDigits) {
		if _, err := strconv.ParseFloat(string(data[start:index]), 64); err != nil {
			return invalidIndex
		}
	}
	return index
}

// skipDigits requires at least one digit.
func skipDigits(data []byte, start int) int {
	index := start
	for getByte(data, index)-'0' <= 9 {
		index++
	}
	if index == start {
		return invalidIndex
	}
	return index
}
