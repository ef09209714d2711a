package cli

import (
	"bytes"
	"io"

	"github.com/quorlog/quorlog/client"
)

// The values of --format.
const (
	formatRaw       = "raw"
	formatJSONLines = "jsonl"
)

// jsonRecord is an event as the HTTP API encodes it.
type jsonRecord struct {
	Offset    client.Offset `json:"offset"`
	RequestID string        `json:"request_id"`
	Timestamp string        `json:"timestamp"`
	Data      []byte        `json:"data"`
	Key       []byte        `json:"key,omitzero"`
	Headers   []jsonHeader  `json:"headers,omitempty"`
}

type jsonHeader struct {
	Name  string `json:"name"`
	Value []byte `json:"value"`
}

func newJSONRecord(record client.Record) jsonRecord {
	converted := jsonRecord{
		Offset:    record.Offset,
		RequestID: record.RequestID,
		Timestamp: record.Timestamp.Time().Format("2006-01-02T15:04:05.000000000Z"),
		Data:      record.Data,
		Key:       record.Key,
	}
	for _, header := range record.Headers {
		converted.Headers = append(converted.Headers, jsonHeader(header))
	}
	return converted
}

// recordPrinter writes up to remainingCount records, with one write for each page.
type recordPrinter struct {
	output         io.Writer
	format         string
	remainingCount uint64
	nextOffset     client.Offset
	buffer         bytes.Buffer
}

// printRecords requires at least one record, and a positive remainingCount.
func (p *recordPrinter) printRecords(records []client.Record) error {
	records = records[:min(uint64(len(records)), p.remainingCount)]
	for _, record := range records {
		if p.format == formatRaw {
			p.buffer.Write(record.Data)
			p.buffer.WriteByte('\n')
		} else if err := printJSON(&p.buffer, newJSONRecord(record)); err != nil {
			return err
		}
	}
	if _, err := p.buffer.WriteTo(p.output); err != nil {
		return err
	}
	p.remainingCount -= uint64(len(records))
	p.nextOffset = records[len(records)-1].Offset + 1
	return nil
}
