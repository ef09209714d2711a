package kafkarecord

import (
	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
)

// Digest is a hash of what an application put in a series of records. It omits what a client can
// change in a resend, the timestamps and partitions, and RequestIDHeader, which other APIs do not store.
type Digest uint64

// AddRecord extends the series.
func (d *Digest) AddRecord(record *event.RecordView) {
	// The complement tells the start of a record from that of a header.
	*d = ^Digest(xxh3.HashStringSeed(record.Topic, uint64(*d)))
	d.addField(record.Key, record.Key == nil)
	d.addField(record.Data, record.IsDataNull)
	for header := range record.IterateHeaders {
		if header.Name != RequestIDHeader {
			*d = Digest(xxh3.HashStringSeed(header.Name, uint64(*d)))
			d.addField(header.Value, header.IsValueNull)
		}
	}
}

func (d *Digest) addField(value []byte, isNull bool) {
	if *d = Digest(xxh3.HashSeed(value, uint64(*d))); isNull {
		*d++
	}
}
