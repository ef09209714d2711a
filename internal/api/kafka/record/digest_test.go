package kafkarecord

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestDigestDistinguishesRecords(t *testing.T) {
	// After this prefix, an XXH3 that is seeded with the topic and the key ignores 8 bytes.
	const prefix, suffix = "\x50\x18\x42\x8a\x58\x11\x64\xe3", "xxxxxxxxxxxxxxxx"
	indexByDigest := map[Digest]int{}
	for i, content := range []event.Event{
		{Topic: "payments", Data: []byte(prefix + "00000100" + suffix)},
		{Topic: "payments", Data: []byte(prefix + "00099900" + suffix)},
		{}, {IsDataNull: true}, {Key: []byte{}}, {Topic: "a"}, {Key: []byte("a")}, {Data: []byte("a")},
		{Headers: []event.Header{{Name: "a"}}}, {Headers: []event.Header{{Name: "a", IsValueNull: true}}},
	} {
		var digest Digest
		digest.AddRecord(&event.RecordView{Record: event.Record{Event: content}})
		if previous, exists := indexByDigest[digest]; exists {
			t.Errorf("records %d and %d have the same digest", previous, i)
		}
		indexByDigest[digest] = i
	}
}
