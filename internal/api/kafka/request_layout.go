package kafkaapi

import (
	"math"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// kmsg allocates an array as soon as it has read its length, so it can allocate 100 times the size of what it decodes.
// A request above maxSmallQueryBytes is therefore first scanned without allocation, and charged for the entries that it really has.

type fieldKind uint8

const (
	kindFixed fieldKind = iota
	kindString
	kindBytes
	kindStructArray
	kindValueArray
)

// layoutField is a field of the versions from minVersion to maxVersion.
type layoutField struct {
	kind                   fieldKind
	minVersion, maxVersion int16
	// byteCount belongs to kindFixed, and element to the arrays.
	byteCount int
	element   []layoutField
}

var (
	stringField = layoutField{kind: kindString, maxVersion: math.MaxInt16}
	bytesField  = layoutField{kind: kindBytes, maxVersion: math.MaxInt16}
	int32Array  = newValueArray(newFixed(4))
)

func newFixed(byteCount int) layoutField {
	return layoutField{kind: kindFixed, maxVersion: math.MaxInt16, byteCount: byteCount}
}

func newArray(element ...layoutField) layoutField {
	return layoutField{kind: kindStructArray, maxVersion: math.MaxInt16, element: element}
}

// newValueArray has elements without tags.
func newValueArray(element layoutField) layoutField {
	return layoutField{kind: kindValueArray, maxVersion: math.MaxInt16, element: []layoutField{element}}
}

func (f layoutField) from(minVersion int16) layoutField {
	f.minVersion = minVersion
	return f
}

func (f layoutField) through(maxVersion int16) layoutField {
	f.maxVersion = maxVersion
	return f
}

// requestLayouts has the advertised versions of the requests that grow with the number of topics.
var requestLayouts = map[kmsg.Key][]layoutField{
	kmsg.Metadata: {newArray(newFixed(16).from(10), stringField), newFixed(1).from(4), newFixed(1).from(8).through(10), newFixed(1).from(8)},
	kmsg.Fetch: {
		newFixed(17), newFixed(8).from(7),
		newArray(stringField.through(12), newFixed(16).from(13), newArray(newFixed(16), newFixed(8).from(5), newFixed(4).from(9), newFixed(4).from(12))),
		newArray(stringField.through(12), newFixed(16).from(13), int32Array).from(7), stringField.from(11),
	},
	kmsg.ListOffsets:          {newFixed(4), newFixed(1).from(2), newArray(stringField, newArray(newFixed(12), newFixed(4).from(4)))},
	kmsg.OffsetForLeaderEpoch: {newFixed(4).from(3), newArray(stringField, newArray(newFixed(12)))},
	kmsg.OffsetCommit: {
		stringField, newFixed(4), stringField, stringField.from(7), newFixed(8).from(2).through(4),
		newArray(stringField, newArray(newFixed(12), newFixed(8).through(1), newFixed(4).from(6), stringField)),
	},
	kmsg.OffsetFetch: {
		stringField.through(7), newArray(stringField, int32Array).through(7),
		newArray(stringField, newArray(stringField, int32Array)).from(8), newFixed(1).from(7),
	},
	kmsg.JoinGroup: {
		stringField, newFixed(4), newFixed(4).from(1), stringField, stringField.from(5), stringField,
		newArray(stringField, bytesField), stringField.from(8),
	},
	kmsg.SyncGroup: {
		stringField, newFixed(4), stringField, stringField.from(3), stringField.from(5), stringField.from(5), newArray(stringField, bytesField),
	},
	kmsg.CreateTopics: {
		newArray(stringField, newFixed(6), newArray(newFixed(4), int32Array), newArray(stringField, stringField)), newFixed(4), newFixed(1).from(1),
	},
	kmsg.CreatePartitions:        {newArray(stringField, newFixed(4), newArray(int32Array)), newFixed(5)},
	kmsg.DescribeConfigs:         {newArray(newFixed(1), stringField, newValueArray(stringField)), newFixed(1).from(1), newFixed(1).from(3)},
	kmsg.AlterConfigs:            {newArray(newFixed(1), stringField, newArray(stringField, stringField)), newFixed(1)},
	kmsg.IncrementalAlterConfigs: {newArray(newFixed(1), stringField, newArray(stringField, newFixed(1), stringField)), newFixed(1)},
}

// layoutScanner counts the array elements and tags of one request.
type layoutScanner struct {
	kbin.Reader
	received   *request
	entryCount int
}

// countEntries fails unless the body has exactly its layout.
func countEntries(received *request) (int, error) {
	scanner := layoutScanner{Reader: kbin.Reader{Src: received.body}, received: received}
	scanner.scanFields(requestLayouts[received.key])
	if scanner.scanTags(); len(scanner.Src) > 0 {
		return 0, errTrailingBytes
	}
	return scanner.entryCount, scanner.Complete()
}

func (s *layoutScanner) scanFields(fields []layoutField) {
	for i := range fields {
		switch field := &fields[i]; {
		case s.received.version < field.minVersion || s.received.version > field.maxVersion:
		case field.kind == kindFixed:
			s.Span(field.byteCount)
		case field.kind == kindString:
			s.Span(s.received.readStringLength(&s.Reader))
		case field.kind == kindBytes:
			s.Span(s.received.readLength(&s.Reader))
		default:
			for count := s.received.readLength(&s.Reader); count > 0 && s.Ok(); count-- {
				s.entryCount++
				if s.scanFields(field.element); field.kind == kindStructArray {
					s.scanTags()
				}
			}
		}
	}
}

func (s *layoutScanner) scanTags() {
	if !s.received.isFlexible {
		return
	}
	for count := s.Uvarint(); count > 0 && s.Ok(); count-- {
		s.entryCount++
		s.Uvarint()
		s.Span(int(s.Uvarint()))
	}
}

// readLength reads that of an array or of bytes. It returns 0 for null.
func (r *request) readLength(fields *kbin.Reader) int {
	if r.isFlexible {
		return max(int(fields.Uvarint())-1, 0)
	}
	return max(int(fields.Int32()), 0)
}

// readStringLength returns 0 for null.
func (r *request) readStringLength(fields *kbin.Reader) int {
	if r.isFlexible {
		return r.readLength(fields)
	}
	return max(int(fields.Int16()), 0)
}
