package dedup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
)

// Hashes have no order, so each run also keeps upper bounds on its request IDs. An ID that grows
// with time exceeds the bounds of all but the newest runs, and needs no filter and no disk read.
//
// An ID is split into a stream and a sequence, and each stream has one bound:
//
//	depot-17/000123                              stream "depot-17/", sequence "000123"
//	01JGZ8Q4V5T3X7N2M9K6B1C0DE                   no stream, and the ULID as the sequence
//	0194417c-93a5-7cc3-98c4-dc0c0c07398f:12      stream "UUID version 7", and the UUID as the sequence
//
// Any split is correct, because an ID always gets the same one. A poor one only costs reads.
const (
	uuidLength       = 36
	uuidVersionIndex = 14
	// maxCounterLength is that of a decimal uint64. Longer sequences get a stream for each length.
	maxCounterLength = 20
)

// bound orders the request IDs of one stream. A run stores it in the 16 bytes of an entry.
//
//	stream hash u16 | sequence length u8 | first 13 bytes of the sequence      as two big-endian u64
type bound struct{ high, low uint64 }

func (b bound) getStream() uint16 { return uint16(b.high >> 48) }

func compareBounds(a, b bound) int {
	return cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.low, b.low))
}

func hasUUIDPrefix(text []byte) bool {
	return len(text) >= uuidLength && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-'
}

// newBound returns the lowest bound that covers requestID.
func newBound(requestID []byte) bound {
	start := 0
	if !hasUUIDPrefix(requestID) {
		start = max(len(requestID)-uuidLength, 0)
	}
	var kind uint64
	sequence := requestID[start:]
	if hasUUIDPrefix(sequence) {
		sequence, kind = sequence[:uuidLength], uint64(sequence[uuidVersionIndex])<<8
	} else {
		start = bytes.LastIndexAny(requestID, "/:-_.#") + 1
		sequence, kind = requestID[start:], uint64(max(len(requestID)-start, maxCounterLength))
	}
	var encoded [entryBytes]byte
	binary.BigEndian.PutUint16(encoded[:], uint16(xxh3.Hash(requestID[:start])+kind))
	encoded[2] = byte(len(sequence))
	copy(encoded[3:], sequence)
	return bound{high: binary.BigEndian.Uint64(encoded[:]), low: binary.BigEndian.Uint64(encoded[wordBytes:])}
}

// appendBound joins neighbours of one stream, which saves most updates of a boundSet.
func appendBound(bounds []bound, added bound) []bound {
	if len(bounds) == 0 || bounds[len(bounds)-1].getStream() != added.getStream() {
		return append(bounds, added)
	}
	if last := &bounds[len(bounds)-1]; compareBounds(added, *last) > 0 {
		*last = added
	}
	return bounds
}

// boundSet collects the highest bound of each stream.
type boundSet map[uint32]bound

func (s boundSet) addBound(added bound) {
	// Go's maps have a fast path for 32-bit keys, and none for 16-bit keys.
	if current, exists := s[uint32(added.getStream())]; !exists || compareBounds(added, current) > 0 {
		s[uint32(added.getStream())] = added
	}
}

func (s boundSet) listBounds() boundList { return slices.SortedFunc(maps.Values(s), compareBounds) }

// boundList is sorted, and takes at most 1 MiB. Nil stands for bounds that are not in memory.
type boundList []bound

func (l boundList) getPageCount() int { return divideRoundingUp(len(l), maxPageEntries) }

func (l boundList) mayContain(requestID []byte) bool {
	required := newBound(requestID)
	index, _ := slices.BinarySearchFunc(l, required, compareBounds)
	return l == nil || index < len(l) && l[index].getStream() == required.getStream()
}

func (r *run) readBounds() (boundList, error) { return r.scanBounds(r.scanPages) }

func (d runDescriptor) scanBounds(readPages func(pageBuffer, int) error) (boundList, error) {
	bounds := make(boundList, 0, d.boundPageCount*maxPageEntries)
	for scanner := newPageScanner(readPages, d.getFirstBoundPage(), d.getPageCount(), transferPages); scanner.hasNext(); {
		current, err := scanner.readNext()
		if err != nil {
			return nil, err
		}
		for i := range current.getEntryCount() {
			bounds = append(bounds, bound{high: current.getWord(2 * i), low: current.getWord(2*i + 1)})
		}
	}
	return bounds, nil
}

// getBoundBytes returns what the run's bounds count against the memory limit. A single page is free, as the run's other fields are.
func (r *run) getBoundBytes() int64 { return int64(r.boundPageCount-1) * pageBytes }

// planBounds selects the runs whose bounds are in memory, and returns the bytes that they take from budgetBytes.
// It prefers large runs, whose filters cost the most.
func planBounds(runs []*run, budgetBytes int64) (isResident []bool, usedBytes int64) {
	isResident = make([]bool, len(runs))
	for i, current := range slices.Backward(runs) {
		if isResident[i] = usedBytes+current.getBoundBytes() <= budgetBytes; isResident[i] {
			usedBytes += current.getBoundBytes()
		}
	}
	return isResident, usedBytes
}

func (x *Index) loadBounds(source *run) error {
	if source.bounds != nil {
		return nil
	}
	bounds, err := source.readBounds()
	x.setBounds(source, bounds)
	return err
}

func (x *Index) setBounds(target *run, bounds boundList) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	target.bounds = bounds
}
