package keyindex

import (
	"errors"
	"fmt"
	"math"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// transport.ChannelKeyIndex carries one request and its reply at a time.
//
//	request     to        payload                                      payload of kindResult
//	kindLookup  follower  anchor log position | hash u64 | from | limit         end | count | offset differences
//	kindRead    follower  span, of its disk                            the pages
//	kindRead    voter     span, of the archive                         the pages
//	kindWrite   voter     span of one chunk | the pages                none
//
//	span  format version u8 | first offset | bits u8 | checksum u64 | file kind u8 | first page | page count
//
// Fields without a type are uvarints. Of the other replies, only kindFailure has a payload: its cause as text.
const (
	kindLookup transport.Kind = iota + 1
	kindRead
	kindWrite
	kindResult
	kindMissing
	kindNoArchive
	kindFailure
)

var (
	errMissing   = errors.New("the pages are missing or damaged")
	errNoArchive = errors.New("the voter has no --archive")
)

func encodeReply(payload []byte, err error) (transport.Kind, []byte) {
	switch {
	case err == nil:
		return kindResult, payload
	case errors.Is(err, errMissing), errors.Is(err, errDamaged), errors.Is(err, errRunReplaced):
		return kindMissing, nil
	case errors.Is(err, errNoArchive):
		return kindNoArchive, nil
	}
	return kindFailure, []byte(err.Error())
}

func decodeReply(reply transport.Frame) ([]byte, error) {
	switch reply.Kind {
	case kindResult:
		return reply.Payload, nil
	case kindMissing:
		return nil, errMissing
	case kindNoArchive:
		return nil, errNoArchive
	}
	return nil, fmt.Errorf("%.500s", reply.Payload)
}

func newKindError(kind transport.Kind) error {
	return fmt.Errorf("%w: this member does not serve requests of kind %d", wire.ErrMalformed, kind)
}

// lookupRequest is a query that ends with anchor, a log position that the requesting member knows to be
// committed. A follower that holds the anchor has the same log before it.
type lookupRequest struct {
	query
	anchor event.LogPosition
}

func newLookupRequest(anchor event.LogPosition, start entry, limit int) lookupRequest {
	return lookupRequest{query{start: start, end: anchor.EndOffset, limit: min(max(limit, 1), maxCandidates)}, anchor}
}

func (r lookupRequest) encode() []byte {
	var encoder wire.Encoder
	r.anchor.Encode(&encoder)
	encoder.PutUint64(uint64(r.start.hash))
	encoder.PutUvarint(uint64(r.start.offset))
	encoder.PutUvarint(uint64(r.limit))
	return encoder.Buffer
}

func decodeLookupRequest(payload []byte) (lookupRequest, error) {
	decoder := wire.NewDecoder(payload)
	anchor, start := event.DecodeLogPosition(decoder), entry{hash: keyHash(decoder.ReadUint64()), offset: event.Offset(decoder.ReadUvarint())}
	return newLookupRequest(anchor, start, int(decoder.ReadUvarint())), decoder.Finish()
}

func (r result) encode() []byte {
	var encoder wire.Encoder
	encoder.PutUvarint(uint64(r.end))
	encoder.PutUvarint(uint64(len(r.offsets)))
	var previous event.Offset
	for _, offset := range r.offsets {
		encoder.PutUvarint(uint64(offset - previous))
		previous = offset
	}
	return encoder.Buffer
}

// decodeResult verifies that the result is within the bounds of request.
func decodeResult(request query, payload []byte) (result, error) {
	decoder := wire.NewDecoder(payload)
	decoded := result{end: event.Offset(decoder.ReadUvarint())}
	count := decoder.ReadCount()
	if decoded.end <= request.start.offset || decoded.end > request.end || count > request.limit {
		decoder.Failf("the result has %d offsets and ends at %d, which is outside its query", count, decoded.end)
	}
	for offset, lowest := event.Offset(0), request.start.offset; len(decoded.offsets) < count && decoder.Err() == nil; lowest = offset + 1 {
		if offset += event.Offset(decoder.ReadUvarint()); offset < lowest || offset >= decoded.end {
			decoder.Failf("offset %d is outside [%d, %d)", offset, lowest, decoded.end)
		}
		decoded.offsets = append(decoded.offsets, offset)
	}
	return decoded, decoder.Finish()
}

func (s pageSpan) encode() []byte {
	encoder := wire.Encoder{Buffer: []byte{formatVersion}}
	encoder.PutUvarint(uint64(s.file.run.first))
	encoder.PutUint8(s.file.run.bits)
	encoder.PutUint64(uint64(s.file.run.checksum))
	encoder.PutUint8(uint8(s.file.kind))
	encoder.PutUvarint(uint64(s.first))
	encoder.PutUvarint(uint64(s.count))
	return encoder.Buffer
}

// decodePageSpan also returns the bytes after the span.
func decodePageSpan(payload []byte, maxCount int) (span pageSpan, remainder []byte, err error) {
	decoder := wire.NewDecoder(payload)
	decoder.ReadVersion("key index", formatVersion)
	covered := offsetRange{first: event.Offset(decoder.ReadUvarint()), bits: decoder.ReadUint8()}
	file := fileID{run: runID{covered, event.Checksum(decoder.ReadUint64())}, kind: fileKind(decoder.ReadUint8())}
	first, count := decoder.ReadUvarint(), decoder.ReadUvarint()
	if file.kind >= fileKindCount || first > math.MaxInt32 || count == 0 || count > uint64(maxCount) {
		decoder.Failf("the span has file kind %d and %d pages from page %d; use 1 to %d pages", file.kind, count, first, maxCount)
	}
	return pageSpan{file, int(first), int(count)}, decoder.GetRemaining(), decoder.Err()
}
