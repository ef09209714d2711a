package kafkaapi

import (
	"cmp"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestVersionedBatchIsRefusedIfAConflictCouldFailStoredRecords(t *testing.T) {
	for name, test := range map[string]struct {
		producerID     int64
		isKafkaJS      bool
		records        []string
		expectedRemedy string
		expectedError  *kerr.Error
	}{
		"no idempotence":            {producerID: -1, records: []string{"a"}, expectedRemedy: "enable.idempotence"},
		"only a request ID":         {producerID: -1, records: []string{"id=a"}, expectedRemedy: "enable.idempotence"},
		"two request IDs":           {records: []string{"first=a", "second=b"}, expectedRemedy: "cannot share a batch", expectedError: kerr.UnknownServerError},
		"one of two has an ID":      {records: []string{"a", "second=b"}, expectedRemedy: "cannot share a batch", expectedError: kerr.UnknownServerError},
		"kafkajs":                   {isKafkaJS: true, records: []string{"a"}, expectedRemedy: kafkarecord.RequestIDHeader},
		"kafkajs with a request ID": {isKafkaJS: true, records: []string{"id=a"}},
		"only idempotence":          {records: []string{"a"}, expectedRemedy: kafkarecord.RequestIDHeader},
		"idempotence and one ID":    {records: []string{"id=a"}},
	} {
		t.Run(name, func(t *testing.T) {
			log := servicetest.NewLog()
			conn := dialNewServer(t, newConfig(log))
			if !test.isKafkaJS {
				conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: franzSoftwareName, ClientSoftwareVersion: "1"})
			}
			conn.sendBatch(testBatch{topic: "payments", producerID: test.producerID, headers: []kmsg.Header{{Key: kafkarecord.ExpectedVersionHeader, Value: []byte("0")}}}, test.records...)
			if test.expectedRemedy == "" {
				conn.expectOffset(0)
				return
			}
			result := conn.readResponse(kmsg.Produce).(*kmsg.ProduceResponse).Topics[0].Partitions[0]
			if requireCode(t, result.ErrorCode, cmp.Or(test.expectedError, kerr.InvalidRecord)); !strings.Contains(*result.ErrorMessage, test.expectedRemedy) {
				t.Errorf("the message is %q, expected it to contain %q", *result.ErrorMessage, test.expectedRemedy)
			}
			requireValues(t, log)
		})
	}
}
