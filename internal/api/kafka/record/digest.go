package kafkarecord

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/dchest/siphash"

	"github.com/quorlog/quorlog/internal/base/event"
)

// digestKey never leaves the process. Without a secret key, anyone could construct records with equal digests.
var digestKey = [2]uint64{rand.Uint64(), rand.Uint64()}

// Digest is a hash of what an application put in a series of records. It omits what a client can
// change in a resend, the timestamps and partitions, and RequestIDHeader, which other APIs do not store.
// Only digests of one process are comparable.
type Digest uint64

// AddRecord extends the series.
func (d *Digest) AddRecord(record *event.RecordView) {
	// The complement tells the start of a record from that of a header.
	*d = ^*d + Digest(record.Version)
	d.addField([]byte(record.Topic), false)
	d.addField(record.Key, record.Key == nil)
	d.addField(record.Data, record.IsDataNull)
	for header := range record.IterateHeaders {
		if header.Name != RequestIDHeader {
			d.addField([]byte(header.Name), false)
			d.addField(header.Value, header.IsValueNull)
		}
	}
}

func (d *Digest) addField(value []byte, isNull bool) {
	var input [16]byte
	binary.LittleEndian.PutUint64(input[:], uint64(*d))
	if !isNull {
		binary.LittleEndian.PutUint64(input[8:], siphash.Hash(digestKey[0], digestKey[1], value))
	}
	*d = Digest(siphash.Hash(digestKey[0], digestKey[1], input[:]))
}
