package event

import (
	"errors"
	"fmt"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/problem"
)

func parseFilterQuery(t *testing.T, text string) (Filter, error) {
	query, err := url.ParseQuery(text)
	if err != nil {
		t.Fatal(err)
	}
	return ParseFilter(func(name string) []string { return query[name] })
}

func TestFiltersSelectExactlyTheirEvents(t *testing.T) {
	events := []Event{
		{Topic: "a", ProducerPartition: NewProducerPartition(0)},
		{Topic: "a", ProducerPartition: NewProducerPartition(5), Key: []byte{}},
		{Topic: "ab", Key: []byte("DE1")},
		{Key: []byte("DE12"), Headers: []Header{{Name: "status", Value: []byte("a=b")}}},
		{Key: []byte{0xfb, 0xff}},
	}
	for text, expected := range map[string]string{
		"": "01234", "topic=events": "01234", "key_prefix=": "01234", "topic=a": "01", "topic=A": "", "key=": "1", "key_base64=": "1", "key=DE1": "2", "key_prefix=DE1": "23",
		"key=DE1&topic=a": "", "key=%FB%FF": "4", "key_base64=+/8=": "4", "key_base64=-_8": "4", "header=status=a=b&key=DE12": "3",
		"topic=a&partition=1/4": "1", "topic=a&partition=5,0/12": "01", "topic=a&partition=1/12": "", "partition=0/1": "01234",
	} {
		filter, err := parseFilterQuery(t, text)
		matches := ""
		for index, candidate := range events {
			if filter.Matches(&RecordView{Record: Record{Event: candidate}}) {
				matches += fmt.Sprint(index)
			}
		}
		if err != nil || matches != expected {
			t.Errorf("%q selects the events %q, expected %q; error %v", text, matches, expected, err)
		}
	}
}

func TestMalformedFiltersAreRefused(t *testing.T) {
	for _, text := range []string{
		"topic=", "topic=a+b", "key=a&key_base64=YQ", "key_base64=!", "key=" + strings.Repeat("k", MaxFilterBytes+1), "header==x",
		"partition=", "partition=1", "partition=0/0", "partition=4/4", "partition=-1/4", "partition=0,/4", "partition=0/257", "partition=0/4/4", "partition=4294967296/4",
	} {
		if _, err := parseFilterQuery(t, text); !errors.Is(err, problem.InvalidRequest) {
			t.Errorf("%.40q: the error is %v, expected %v", text, err, problem.InvalidRequest)
		}
	}
}

func TestScansOfASharedDecodingEqualPrivateOnes(t *testing.T) {
	keys, topics := rapid.SampledFrom([][]byte{nil, {}, []byte("k"), []byte("k12345678"), []byte("k12345678abcdefgh")}), rapid.SampledFrom([]string{"", WholeLogTopic, "a", "b"})
	headers := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Header {
		return Header{Name: rapid.SampledFrom([]string{"a", "b"}).Draw(t, "name"), Value: keys.Draw(t, "value"), IsValueNull: rapid.Bool().Draw(t, "is null")}
	}), 0, 2)
	events := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Event {
		return Event{
			Data: make([]byte, rapid.IntRange(0, 600).Draw(t, "data bytes")), Key: keys.Draw(t, "key"), Headers: headers.Draw(t, "headers"),
			Topic: topics.Draw(t, "topic"), ProducerPartition: NewProducerPartition(rapid.Int32Range(-1, 3).Draw(t, "partition")),
		}
	}), 1, 20)
	rapid.Check(t, func(t *rapid.T) {
		draft := UnencodedBatch{Timestamp: 7}
		for number := range rapid.IntRange(1, 5).Draw(t, "append count") {
			request, err := NewAppend(fmt.Sprint(number), "", events.Draw(t, "events")...)
			if err != nil {
				t.Fatal(err)
			}
			request.Writer = topics.Draw(t, "writer")
			draft.Appends = append(draft.Appends, request)
		}
		batch := draft.Encode(rapid.SampledFrom([]Codec{CodecNone, CodecZstd}).Draw(t, "codec")).AttachTo(LogPosition{EndOffset: 3})
		decodings := map[Index]*SharedDecoding{batch.Index(): {}}
		for _, filter := range []Filter{
			{},
			{Key: keys.Draw(t, "filter key")},
			{KeyPrefix: keys.Draw(t, "filter prefix")},
			{Headers: headers.Draw(t, "filter headers")},
			{Topic: topics.Draw(t, "filter topic"), Partitions: PartitionSet{Count: 3, Indexes: []Partition{0, 2}}},
		} {
			// Each reader has its own copy of the batch.
			scan := Scan{Batches: []Batch{slices.Clone(batch)}, From: Offset(rapid.IntRange(0, 9).Draw(t, "from")), End: Offset(100 - rapid.IntRange(0, 100).Draw(t, "end")), Filter: filter}
			expected := collectScan(t, scan)
			if scan.Decodings = decodings; !reflect.DeepEqual(collectScan(t, scan), expected) {
				t.Fatalf("%+v selects %+v, expected %+v", filter, collectScan(t, scan), expected)
			}
		}
	})
}

func collectScan(t *rapid.T, scan Scan) (records []Record) {
	for record, err := range DecodeRecords(scan.IterateViews()) {
		if err != nil {
			t.Fatal(err)
		}
		records = append(records, record)
	}
	return records
}
