// Package clientconvert converts between the public types of package client and their internal counterparts,
// for the project's programs that use both. The results share memory with the arguments.
package clientconvert

import (
	"unsafe"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// ExportEvents returns events as the public type, without a copy.
func ExportEvents(events []event.Event) []client.Event {
	return unsafe.Slice((*client.Event)(unsafe.SliceData(events)), len(events))
}

// ImportRecord returns record as the internal type.
func ImportRecord(record *client.Record) *event.Record {
	return &event.Record{Event: event.Event(record.Event), Offset: record.Offset, RequestID: record.RequestID,
		Timestamp: record.Timestamp, Writer: record.Writer, AppendPosition: record.AppendPosition, MovesCursor: record.MovesCursor}
}

// ImportMembers returns members as the internal type, without a copy.
func ImportMembers(members []client.Member) []service.Member {
	return unsafe.Slice((*service.Member)(unsafe.SliceData(members)), len(members))
}
