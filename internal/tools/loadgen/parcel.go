package loadgen

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

var (
	scanTypes = newFragments(`"type":"`, `","time_ms":1799`, "picked_up", "arrived", "sorted", "loaded", "departed", "out_for_delivery", "delivered", "delivery_failed", "customs_hold", "payment_taken")
	cities    = newFragments(`,"depot":"`, `-`, "AMS", "BER", "BRU", "CPH", "DUB", "HAM", "LIS", "LON", "LYS", "MAD", "MIL", "MUC", "OSL", "PAR", "PRG", "ROM", "VIE", "WAW")
	services  = newFragments(`,"service":"`, `","weight_g":`, "standard", "express", "economy", "overnight", "freight", "return")
	noteWords = newFragments("", " ", "left", "with", "neighbour", "at", "front", "door", "label", "damaged", "repacked", "signature", "required", "fragile", "locker", "gate", "code", "customer", "absent", "address", "corrected", "oversize", "cash", "collected", "retry", "tomorrow")
)

// fragment is text that is padded to a constant size, so that copying it takes no call and no branch.
type fragment struct {
	text   [48]byte
	length int
}

func newFragments(prefix, suffix string, choices ...string) []fragment {
	fragments := make([]fragment, len(choices))
	for i, choice := range choices {
		fragments[i].length = copy(fragments[i].text[:], prefix+choice+suffix)
	}
	return fragments
}

// appendParcelEvent appends a JSON object of exactly size bytes; size is at least minEventBytes.
// Larger events carry the parcel's earlier scans, and a note fills the remainder.
func appendParcelEvent(buffer []byte, size int, random *splitMix) []byte {
	// Upper bounds on the optional parts, each with the text that must follow it.
	const maxPositionBytes, maxScanBytes = 64, 128
	// The functions below write padding beyond the length of buffer.
	const paddingBytes = 128
	buffer = slices.Grow(buffer, size+paddingBytes)
	end := len(buffer) + size
	parcel := random.drawInt(1e11, 1e12)
	buffer = appendEightDigits(appendNumber(append(buffer, `{"parcel":"PK`...), parcel/1e8), parcel%1e8)
	buffer = appendScan(append(buffer, `",`...), random)
	buffer = appendNumber(appendChoice(buffer, services, random), random.drawInt(50, 30_000))
	if end-len(buffer) >= maxPositionBytes {
		buffer = appendNumber(append(buffer, `,"latitude":`...), random.drawInt(36, 61))
		buffer = appendNumber(append(buffer, '.'), random.drawInt(10_000, 100_000))
		buffer = appendNumber(append(buffer, `,"longitude":`...), random.drawInt(0, 25))
		buffer = appendNumber(append(buffer, '.'), random.drawInt(10_000, 100_000))
	}
	if end-len(buffer) >= maxScanBytes {
		buffer = appendScan(append(buffer, `,"history":[{`...), random)
		for end-len(buffer) >= maxScanBytes {
			buffer = appendScan(append(buffer, `},{`...), random)
		}
		buffer = append(buffer, `}]`...)
	}
	for buffer = append(buffer, `,"note":"`...); len(buffer) <= end; {
		buffer = appendChoice(buffer, noteWords, random)
	}
	return append(buffer[:end-2], `"}`...)
}

func appendScan(buffer []byte, random *splitMix) []byte {
	const millisecondsPerDay = 86_400_000
	buffer = appendEightDigits(append(appendChoice(buffer, scanTypes, random), '0'), random.drawInt(0, millisecondsPerDay))
	buffer = appendNumber(appendChoice(buffer, cities, random), random.drawInt(100, 600))
	return appendNumber(append(buffer, `","scanner":`...), random.drawInt(1, 100_000))
}

func appendChoice(buffer []byte, choices []fragment, random *splitMix) []byte {
	choice := &choices[random.drawInt(0, len(choices))]
	*(*[len(choice.text)]byte)(buffer[len(buffer):cap(buffer)]) = choice.text
	return buffer[:len(buffer)+choice.length]
}

const asciiZeros = 0x3030303030303030

// appendNumber appends value, which is below 1e8, in decimal.
func appendNumber(buffer []byte, value int) []byte {
	digits := splitDigits(uint64(value))
	zeroCount := bits.TrailingZeros64(digits|1<<56) / 8
	return binary.LittleEndian.AppendUint64(buffer, (digits|asciiZeros)>>(8*zeroCount))[:len(buffer)+8-zeroCount]
}

func appendEightDigits(buffer []byte, value int) []byte {
	return binary.LittleEndian.AppendUint64(buffer, splitDigits(uint64(value))|asciiZeros)
}

// splitDigits returns the eight decimal digits of value, one in each byte and the first in the
// lowest. It divides all lanes of a word at once, by multiplying with a reciprocal.
func splitDigits(value uint64) uint64 {
	halves := value/10_000 | value%10_000<<32
	hundreds := halves * 10_486 >> 20 & 0x7f_0000007f
	pairs := hundreds | (halves-100*hundreds)<<16
	tens := pairs * 103 >> 10 & 0x000f_000f_000f_000f
	return tens | (pairs-10*tens)<<8
}
