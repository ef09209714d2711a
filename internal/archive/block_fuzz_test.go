package archive

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
)

func FuzzParseBlock(f *testing.F) {
	request, err := event.NewAppend("scan-1", "", event.Event{Data: []byte("parcel")})
	if err != nil {
		f.Fatal(err)
	}
	batch := event.BuildBatch(event.LogPosition{}, 1, 0, 1, []event.Append{request})
	f.Add([]byte(batch))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if len(contents) < event.BatchHeaderBytes {
			return // decodeObjectIndex rejects such a length.
		}
		if _, err := (block{end: batch.LogPosition()}).parseBatches(contents); (err == nil) != (string(contents) == string(batch)) {
			t.Fatalf("the error is %v, expected one exactly for contents that differ from the block", err)
		}
	})
}
