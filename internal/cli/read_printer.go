package cli

import (
	"context"
	"errors"
	"io"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/api/eventjson"
	"github.com/quorlog/quorlog/internal/tools/clientconvert"
)

// The values of --format.
const (
	formatRaw       = "raw"
	formatJSONLines = "jsonl"
)

// recordPrinter writes up to remainingCount records.
type recordPrinter struct {
	output io.Writer
	// interrupted is closed by a signal.
	interrupted    <-chan struct{}
	format         string
	remainingCount uint64
	nextOffset     client.Offset
	encoder        eventjson.Encoder
	buffer         []byte
}

// printRecords requires at least one record, and a positive remainingCount.
func (p *recordPrinter) printRecords(records []client.Record) error {
	records = records[:min(uint64(len(records)), p.remainingCount)]
	p.buffer = p.buffer[:0]
	_, mode := inspectFile(p.output)
	var chunks [][]byte
	var chunkEndOffsets []client.Offset
	chunkStart := 0
	for i := range records {
		lineStart := len(p.buffer)
		if p.format == formatRaw {
			p.buffer = append(p.buffer, records[i].Data...)
		} else {
			p.buffer = p.encoder.AppendRecord(p.buffer, clientconvert.ImportRecord(&records[i]))
		}
		p.buffer = append(p.buffer, '\n')
		// A signal can end the output between two chunks without cutting an event.
		if !mode.IsRegular() && len(p.buffer)-chunkStart > atomicWriteBytes && lineStart > chunkStart {
			chunks, chunkStart = append(chunks, p.buffer[chunkStart:lineStart]), lineStart
			chunkEndOffsets = append(chunkEndOffsets, records[i-1].Offset+1)
		}
	}
	chunks, chunkEndOffsets = append(chunks, p.buffer[chunkStart:]), append(chunkEndOffsets, records[len(records)-1].Offset+1)
	writtenCount, err := writeLines(p.interrupted, p.output, chunks...)
	// After a failed write, the consumer may never read the earlier chunks.
	if writtenCount > 0 && (err == nil || errors.Is(err, context.Canceled) || errors.Is(err, errLineCut)) {
		p.nextOffset = chunkEndOffsets[writtenCount-1]
	}
	if err != nil {
		return err
	}
	p.remainingCount -= uint64(len(records))
	return nil
}

// printPage accepts a filtered page without records. isDone is true once --limit is reached.
func (p *recordPrinter) printPage(page client.Page) (isDone bool, err error) {
	if len(page.Records) == 0 {
		p.nextOffset = page.NextOffset
		return false, nil
	}
	err = p.printRecords(page.Records)
	return p.remainingCount == 0, err
}
