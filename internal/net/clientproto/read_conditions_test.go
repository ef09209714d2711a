package clientproto

import (
	"reflect"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func listConditionalRequests() (requests []Request) {
	for _, read := range []service.ReadRequest{
		{Filter: event.Filter{KeyPrefix: []byte("a"), Headers: []event.Header{{Name: "b"}, {Name: "c", Value: []byte{}}}}},
		{Filter: event.Filter{Key: []byte{}}},
		{Filter: event.Filter{KeyPrefix: []byte("a"), Topic: "scans"}},
		{Filter: event.Filter{Partitions: event.PartitionSet{Count: 200, Indexes: []event.Partition{199, 0}}}},
		{Until: servicetest.StartTime},
	} {
		requests = append(requests, Request{Kind: KindTail, Timeout: time.Second, Read: read})
		read.Limit = 1
		requests = append(requests, Request{Kind: KindRead, Timeout: time.Second, Read: read})
	}
	return requests
}

func TestReadConditionsRoundTrip(t *testing.T) {
	for _, request := range listConditionalRequests() {
		if decoded, err := DecodeRequest(transport.Frame{Kind: request.Kind, Payload: request.Encode(nil)}); err != nil || !reflect.DeepEqual(decoded, request) {
			t.Errorf("decoded %+v, expected %+v, error %v", decoded.Read, request.Read, err)
		}
	}
}
