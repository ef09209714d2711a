package event

import "testing"

func TestOnlyWholeIdempotentKafkaBatchesHaveSequences(t *testing.T) {
	keys := map[uint64]bool{}
	for _, fields := range []string{"7/0/12", "7/1/12", "8/0/12", "7/0/5ca1-3/12", "7/0/5ca1-4/12"} {
		parsed, isBatch := ParseKafkaSequences(KafkaBatchIDPrefix+fields, 3)
		if !isBatch || parsed.First != 10 || parsed.End != 13 || keys[parsed.ProducerKey] {
			t.Errorf("%s gives %+v and %t, expected the sequences 10 to 13 under a new key", fields, parsed, isBatch)
		}
		keys[parsed.ProducerKey] = true
	}
	for _, requestID := range []string{
		"", "7/0/12", KafkaBatchIDPrefix, KafkaBatchIDPrefix + "RANDOM/12", KafkaBatchIDPrefix + "RANDOM/12/5ca1",
		KafkaBatchIDPrefix + "7/0/12/1234", KafkaBatchIDPrefix + "7/0/5ca1-3/12/1234",
	} {
		if parsed, isBatch := ParseKafkaSequences([]byte(requestID), 3); isBatch {
			t.Errorf("%q gives %+v, expected no sequences", requestID, parsed)
		}
	}
}
