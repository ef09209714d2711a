package loadgen

import "strconv"

var (
	scanTypes = []string{"picked_up", "arrived", "sorted", "loaded", "departed", "out_for_delivery", "delivered", "delivery_failed", "customs_hold", "payment_taken"}
	cities    = []string{"AMS", "BER", "BRU", "CPH", "DUB", "HAM", "LIS", "LON", "LYS", "MAD", "MIL", "MUC", "OSL", "PAR", "PRG", "ROM", "VIE", "WAW"}
	services  = []string{"standard", "express", "economy", "overnight", "freight", "return"}
	noteWords = []string{"left", "with", "neighbour", "at", "front", "door", "label", "damaged", "repacked", "signature", "required", "fragile", "locker", "gate", "code", "customer", "absent", "address", "corrected", "oversize", "cash", "collected", "retry", "tomorrow"}
)

// appendParcelEvent appends a JSON object of exactly size bytes; size is at least 200.
// Larger events carry the parcel's earlier scans, and a note fills the remainder.
func appendParcelEvent(buffer []byte, size int, random *splitMix) []byte {
	// Upper bounds on the optional parts, each with the text that must follow it.
	const maxPositionBytes, maxScanBytes = 64, 128
	end := len(buffer) + size
	buffer = appendNumber(buffer, `{"parcel":"PK`, 1e11, 1e12, random)
	buffer = appendScan(append(buffer, `",`...), random)
	buffer = appendChoice(buffer, `,"service":"`, services, random)
	buffer = appendNumber(buffer, `","weight_g":`, 50, 30_000, random)
	if end-len(buffer) >= maxPositionBytes {
		buffer = appendNumber(buffer, `,"latitude":`, 36, 61, random)
		buffer = appendNumber(buffer, `.`, 10_000, 100_000, random)
		buffer = appendNumber(buffer, `,"longitude":`, 0, 25, random)
		buffer = appendNumber(buffer, `.`, 10_000, 100_000, random)
	}
	if end-len(buffer) >= maxScanBytes {
		for separator := `,"history":[{`; end-len(buffer) >= maxScanBytes; separator = `},{` {
			buffer = appendScan(append(buffer, separator...), random)
		}
		buffer = append(buffer, `}]`...)
	}
	for separator := `,"note":"`; len(buffer) < end; separator = " " {
		buffer = appendChoice(buffer, separator, noteWords, random)
	}
	return append(buffer[:end-2], `"}`...)
}

func appendScan(buffer []byte, random *splitMix) []byte {
	buffer = appendChoice(buffer, `"type":"`, scanTypes, random)
	buffer = appendNumber(buffer, `","time_ms":`, 1_799_000_000_000, 1_799_086_400_000, random)
	buffer = appendChoice(buffer, `,"depot":"`, cities, random)
	buffer = appendNumber(buffer, `-`, 100, 600, random)
	return appendNumber(buffer, `","scanner":`, 1, 100_000, random)
}

func appendChoice(buffer []byte, prefix string, choices []string, random *splitMix) []byte {
	return append(append(buffer, prefix...), choices[random.drawInt(0, len(choices))]...)
}

func appendNumber(buffer []byte, prefix string, low, high int, random *splitMix) []byte {
	return strconv.AppendInt(append(buffer, prefix...), int64(random.drawInt(low, high)), 10)
}
