// Package archive moves the committed log to an object store, and reads it from there.
//
// An object holds consecutive batches, and begins with an index of them and with the Catalog of
// the objects before it. The replicated state holds only the newest Catalog.
//
//	CLUSTER_ID/manifest                              the Manifest
//	CLUSTER_ID/objects/GROUP/NUMBER-END_INDEX-HASH   an object; GROUP is NUMBER / 1000
//	CLUSTER_ID/voters/NAME                           shows that this voter uses this store
//	CLUSTER_ID/successors/ID                         shows that cluster ID has superseded this one
package archive

import (
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

const (
	catalogFanOut = 16
	// maxIndexBytes is far above the index of the largest object.
	maxIndexBytes = 1 << 20
)

// Reference identifies an object and its contents. One with Number 0 precedes the first object.
type Reference struct {
	// ClusterID is that of the writer. A restored cluster also refers to its source's objects.
	ClusterID event.ClusterID
	// Number counts objects from 1.
	Number uint64
	End    event.LogPosition
	// The index has the chained checksum of each block, so its hash covers the whole object.
	IndexBytes int64
	IndexHash  uint64
}

const objectsPerDirectory = 1000

// GetKey returns a key that only equal objects share, so no upload can overwrite other contents.
func (r Reference) GetKey() string {
	return fmt.Sprintf("%s/objects/%06d/%09d-%d-%016x", r.ClusterID, r.Number/objectsPerDirectory, r.Number, r.End.Index, r.IndexHash)
}

// Catalog is the top of a skip list of all objects: the last 16, the last 16 whose numbers are
// multiples of 16, and so on. Each of those has the Catalog before it, so a million objects take
// 76 references, and a search reads at most five indexes.
type Catalog struct {
	// references ascend, and are immutable.
	references []Reference
	// TotalBytes is the size of all objects.
	TotalBytes int64
}

// GetLast returns the newest object, or the zero Reference.
func (c Catalog) GetLast() Reference { return c.getBefore(len(c.references)) }

// GetStart returns the position before the first object. It is zero unless the log was trimmed before its first upload.
func (c Catalog) GetStart() event.LogPosition {
	if len(c.references) == 0 || c.references[0].Number > 0 {
		return event.LogPosition{}
	}
	return c.references[0].End
}

// NewEmptyCatalog returns the Catalog of an archive whose first object will follow start.
func NewEmptyCatalog(start event.LogPosition) Catalog {
	if start.Index == 0 {
		return Catalog{}
	}
	return Catalog{references: []Reference{{End: start}}}
}

func (c Catalog) getBefore(index int) Reference {
	if index == 0 {
		return Reference{}
	}
	return c.references[index-1]
}

func (c Catalog) addObject(added Reference, size int64) Catalog {
	kept := slices.DeleteFunc(slices.Clone(c.references), func(older Reference) bool {
		if older.Number == 0 {
			return false
		}
		reach := uint64(catalogFanOut)
		for older.Number%reach == 0 {
			reach *= catalogFanOut
		}
		return added.Number-older.Number >= reach
	})
	return Catalog{references: append(kept, added), TotalBytes: c.TotalBytes + size}
}

// span is the objects after previous, through last.
type span struct{ previous, last Reference }

func (s span) countObjects() uint64 { return s.last.Number - s.previous.Number }

// findSpan returns the objects among which the batch at position is.
func (c Catalog) findSpan(position feedplan.Position) (found span, exists bool) {
	index := slices.IndexFunc(c.references, func(current Reference) bool { return position.IsReachedBy(current.End) })
	if index < 0 || c.references[index].Number == 0 {
		return span{}, false
	}
	return span{previous: c.getBefore(index), last: c.references[index]}, true
}

// encode writes the following. Its container has the format version.
//
//	total bytes uvarint | count uvarint | (cluster ID, number uvarint, end log position, index bytes uvarint, index hash u64)...
func (c Catalog) encode(encoder *wire.Encoder) {
	encoder.PutUvarint(uint64(c.TotalBytes))
	encoder.PutUvarint(uint64(len(c.references)))
	for _, current := range c.references {
		current.ClusterID.Encode(encoder)
		encoder.PutUvarint(current.Number)
		current.End.Encode(encoder)
		encoder.PutUvarint(uint64(current.IndexBytes))
		encoder.PutUint64(current.IndexHash)
	}
}

func decodeCatalog(decoder *wire.Decoder) Catalog {
	decoded := Catalog{TotalBytes: int64(decoder.ReadUvarint())}
	for count := decoder.ReadCount(); len(decoded.references) < count && decoder.Err() == nil; {
		current := Reference{
			ClusterID: event.DecodeClusterID(decoder), Number: decoder.ReadUvarint(), End: event.DecodeLogPosition(decoder),
			IndexBytes: int64(decoder.ReadUvarint()), IndexHash: decoder.ReadUint64(),
		}
		isStart := len(decoded.references) == 0 && current == Reference{End: current.End} && current.End.Index > 0
		if !isStart && (current.Number <= decoded.GetLast().Number || current.IndexBytes <= 0 || current.IndexBytes > maxIndexBytes) {
			decoder.Failf("object %d is out of order or has an index of %d bytes", current.Number, current.IndexBytes)
		}
		decoded.references = append(decoded.references, current)
	}
	return decoded
}
