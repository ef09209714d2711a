package clientproto

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// maxPageBatchBytes leaves room in a frame for the fields before a page's batches.
const maxPageBatchBytes = transport.MaxPayloadBytes - 64

// The flags of a page.
const (
	flagLeaderRead = 1 << iota
	flagFiltered
	flagUntilReached
	flagLogPositionAppend
	firstUnknownPageFlag
)

func getPageFlags(page *service.Page) (flags uint8) {
	if page.IsLeaderRead {
		flags |= flagLeaderRead
	}
	if page.Selection != nil {
		flags |= flagFiltered
	}
	if page.Selection != nil && page.Selection.LogPositionAppend.RequestID != "" {
		flags |= flagLogPositionAppend
	}
	if page.IsUntilReached {
		flags |= flagUntilReached
	}
	return flags
}

func decodePage(decoder *wire.Decoder) service.Page {
	page := service.Page{
		From:       event.Offset(decoder.ReadUvarint()),
		NextOffset: event.Offset(decoder.ReadUvarint()),
		EndOffset:  event.Offset(decoder.ReadUvarint()),
	}
	flags := decoder.ReadUint8()
	page.IsLeaderRead, page.IsUntilReached = flags&flagLeaderRead != 0, flags&flagUntilReached != 0
	if flags >= firstUnknownPageFlag || flags&(flagFiltered|flagLogPositionAppend) == flagLogPositionAppend {
		decoder.Failf("the page has unknown flags %#x", flags)
	}
	if flags&flagFiltered != 0 {
		if page.From > page.NextOffset {
			decoder.Failf("the page starts at offset %d and ends at %d", page.From, page.NextOffset)
		}
		page.Selection = &event.Selection{LogPosition: event.DecodeLogPosition(decoder)}
		if flags&flagLogPositionAppend != 0 {
			page.Selection.LogPositionAppend = event.LogPositionAppend{RequestID: decoder.ReadString(), Offset: event.Offset(decoder.ReadUvarint())}
		}
		page.Selection.Encoded = decoder.ReadRaw(decoder.Len())
		return page
	}
	batches, err := event.ParseBatches(decoder.ReadRaw(decoder.Len()))
	switch {
	case err != nil:
		decoder.Failf("%v", err)
	case page.From == page.NextOffset:
	case page.From > page.NextOffset || len(batches) == 0 ||
		batches[0].FirstOffset() > page.From || batches[len(batches)-1].EndOffset() < page.NextOffset:
		decoder.Failf("the page's %d batches do not cover offsets [%d, %d)", len(batches), page.From, page.NextOffset)
	}
	page.Batches = batches
	return page
}

// SplitPage returns the longest prefix of page that fits one frame even uncompressed, and the remainder,
// which has no batches if all of page fits.
func SplitPage(page service.Page) (prefix, remainder service.Page) {
	byteCount := 0
	for i, batch := range page.Batches {
		if byteCount += max(len(batch), batch.UncompressedLength()); byteCount > maxPageBatchBytes {
			return page.Split(i)
		}
	}
	return page.Split(len(page.Batches))
}
