package kafkaapi

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestOnlyKafkaPythonGetsEverySecondRepeatWithoutRecords(t *testing.T) {
	for _, test := range []struct {
		client         string
		version        int16
		logStartOffset int64
		omitsRepeats   bool
	}{{"kafka-python", kafkaPythonFetchVersion, -1, true}, {"kafka-go", kafkaGoFetchVersion, 0, false}, {"kafkajs", kafkaJSFetchVersion, -1, false}} {
		conn := dialNewServer(t, newConfig(servicetest.FillLog(t, 1, 10, 1)))
		conn.version = test.version
		for i, offset := range []int64{0, 0, 0, 0, 5, 5, 0} {
			partitions := []kmsg.FetchRequestTopicPartition{{FetchOffset: offset, CurrentLeaderEpoch: -1, LogStartOffset: test.logStartOffset, PartitionMaxBytes: 1000}}
			body := &kmsg.FetchRequest{MaxBytes: 1000, Topics: []kmsg.FetchRequestTopic{{Topic: event.WholeLogTopic, Partitions: partitions}}}
			result := conn.roundTrip(body).(*kmsg.FetchResponse).Topics[0].Partitions[0]
			if isOmitted := test.omitsRepeats && i%2 == 1; result.ErrorCode != 0 || result.HighWatermark != 10 || (len(result.RecordBatches) == 0) != isOmitted {
				t.Errorf("fetch %d of %s got %+v, expected omitted records: %t", i, test.client, result, isOmitted)
			}
		}
	}
}

func TestPauseRefusesNoTwoConsecutiveFetches(t *testing.T) {
	c := &connection{server: new(server)}
	for i, step := range []struct {
		quirks                  quirkSet
		followsPause, isRefused bool
	}{
		{quirkMergesFetches, false, false}, {quirkMergesFetches, true, true}, {quirkMergesFetches, true, false},
		{quirkMergesFetches, false, false}, {quirkMergesFetches, true, true}, {quirkMergesFetches, false, false}, {0, true, false},
	} {
		// A run time in the future keeps a pause of the test's own process from counting.
		c.pauses.runTime = time.Now().Add(time.Hour)
		if step.followsPause {
			c.pauses.runTime = time.Now().Add(-2 * minPauseDuration)
		}
		if isRefused := c.checkPause(&request{quirks: step.quirks, arrivalTime: time.Now()}); isRefused != step.isRefused {
			t.Errorf("checkPause returned %t in step %d, %+v", isRefused, i, step)
		}
	}
}
