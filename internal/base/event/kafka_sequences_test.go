package event

import (
	"slices"
	"testing"
)

func TestKafkaSequencesOfALaterEpochFenceThoseOfAnEarlierOne(t *testing.T) {
	earlier, _ := ParseKafkaSequences(KafkaBatchIDPrefix+"7/0/5ca1-3/2147483700", 3)
	later, isBatch := ParseKafkaSequences(KafkaBatchIDPrefix+"7/32767/5ca1-3/2", 3)
	if !isBatch || later.ProducerKey != earlier.ProducerKey || later.First < earlier.End || later.End-later.First != 3 {
		t.Errorf("the epochs give %+v and %+v, expected one key and ascending sequences", earlier, later)
	}
	if !earlier.IsFencedBy(later.End) || later.IsFencedBy(earlier.End) || earlier.IsFencedBy(earlier.End+1) {
		t.Errorf("of %+v and %+v, only the second must fence the first", earlier, later)
	}
	if earlier.IsFirstOfEpoch() || !later.IsFirstOfEpoch() {
		t.Errorf("of %+v and %+v, only the second is the first of its epoch", earlier, later)
	}
}

func TestKafkaBatchStartIsAnEpochWithASequence(t *testing.T) {
	for _, epoch := range []string{KafkaBatchIDPrefix + "7/2/", KafkaBatchIDPrefix + "7/2/5ca1-3/"} {
		after := FormatKafkaBatchStart(epoch, 10)
		batch, _ := ParseKafkaSequences(epoch+"12", 3)
		if parsed, isEpoch := ParseKafkaEpoch(after); !isEpoch || parsed != (KafkaSequences{batch.ProducerKey, batch.First, batch.First}) {
			t.Errorf("%q gives %+v and %t, expected the start of %+v", after, parsed, isEpoch, batch)
		}
		if !IsKafkaBatchStart(after) || IsKafkaBatchStart(epoch) || GetKafkaProducerName(after) != GetKafkaProducerName(epoch) {
			t.Errorf("%q must differ from %q only in its sequence", after, epoch)
		}
		for _, suffix := range []string{"12", "+", "-1+", "x+"} {
			if parsed, isEpoch := ParseKafkaEpoch(epoch + suffix); isEpoch {
				t.Errorf("%q gives %+v, expected no epoch", epoch+suffix, parsed)
			}
		}
	}
}

func TestOnlyWholeIdempotentKafkaBatchesHaveSequences(t *testing.T) {
	keys := map[uint64]bool{}
	for _, fields := range []string{"7/0/12", "8/0/12", "7/0/5ca1-3/12", "7/0/5ca1-4/12"} {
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

func TestKafkaRangeExpandsOnlyValidBatchIDs(t *testing.T) {
	const prefix = KafkaBatchIDPrefix + "7/2/ab-3/"
	expected := []string{prefix + "9", prefix + "10", prefix + "11"}
	if actual := ExpandKafkaRange(FormatKafkaRange(prefix+"9", 3)); !slices.Equal(actual, expected) {
		t.Errorf("the range has %q, expected %q", actual, expected)
	}
	for _, requestID := range []string{"", "order/9*3", prefix + "9", prefix + "*3", prefix + "9*", prefix + "9*0", FormatKafkaRange(prefix+"9", MaxKafkaRangeCount+1)} {
		if actual := ExpandKafkaRange(requestID); !slices.Equal(actual, []string{requestID}) {
			t.Errorf("%q expands to %q", requestID, actual)
		}
	}
}
