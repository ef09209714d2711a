package dedup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestIndexHasTheHighestSequenceOfAKafkaProducer(t *testing.T) {
	const prefix = event.KafkaBatchIDPrefix
	f := newFixture(t, Config{})
	f.log.appendBatch([]string{prefix + "7/0/9", "other", prefix + "7/0/29", prefix + "8/0/4"})
	f.log.appendBatch([]string{prefix + "7/0/19", prefix + "9/1/2", prefix + "9/0/99"})
	f.indexWholeLog()
	laterEpoch, _ := event.ParseKafkaSequences(prefix+"9/1/2", 1)
	for producer, expected := range map[string]int64{"7/0": 30, "8/0": 5, "6/0": 0, "7/0/5ca1-3": 0, "9/0": laterEpoch.End} {
		sequences, _ := event.ParseKafkaSequences(prefix+producer+"/0", 1)
		if end := f.index.GetKafkaSequenceEnd(sequences.ProducerKey); end != expected {
			t.Errorf("producer %s ends at %d, expected %d", producer, end, expected)
		}
	}
}

func TestIndexFindsTheLastKafkaBatchOnlyBeforeAGap(t *testing.T) {
	const prefix = event.KafkaBatchIDPrefix
	f := newFixture(t, Config{})
	requestIDs := []string{prefix + "7/0/9"}
	for producerID := range 9000 * 12 {
		requestIDs = append(requestIDs, fmt.Sprint(prefix, 8+producerID, "/0/0"))
	}
	for chunk := range slices.Chunk(requestIDs, 1000) {
		f.log.appendBatch(chunk)
	}
	f.indexWholeLog()
	for start, expected := range map[string]bool{"7/0/9+": false, "7/0/10+": false, "7/0/11+": true, "7/1/0+": true, "6/1/0+": false} {
		next, _ := event.ParseKafkaEpoch(prefix + start)
		if last, exists := f.index.FindKafkaBatchBeforeGap(next); exists != expected || exists && last.Offset != f.log.originals[requestIDs[0]].Offset {
			t.Errorf("the batch before %s is %+v with exists=%t, expected exists=%t", start, last, exists, expected)
		}
	}
}
