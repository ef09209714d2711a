package sim

import (
	"path"
	"testing"
)

// plantedBlockBugs break the rules of blocks, in code that the simulator does not run, or against a relay that lies.
var plantedBlockBugs = []struct {
	plantedBug
	testPackage, testName string
}{
	{plantedBug{"run-joins-distant-offsets", "write/sequencer/section.go",
		"r.Receipt.Offset == previous.Receipt.Offset+event.Offset(previous.Receipt.Count)", "event.Offset(0) == 0"},
		"sequencer", "TestRunEndsWhereOffsetsOrOutcomesDiffer"},
	{plantedBug{"run-answers-a-deferred-append", "write/sequencer/section.go", "r.ID == previous.ID+1", "r.ID > previous.ID"},
		"sequencer", "TestDeferredAppendLeavesItsBlockAndIsStatedOnce"},
	{plantedBug{"leader-stores-an-earlier-kafka-epoch", "write/sequencer/kafka_overlap.go", "sequences.IsFencedBy(lastEnd)", "false"},
		"sequencer", "TestKafkaBatchOfAnEarlierEpochIsRefused"},
	{plantedBug{"leader-forgets-a-stated-kafka-epoch", "write/sequencer/kafka_overlap.go", "max(ordered.end, sequences.GetEpochStart())", "max(ordered.end, 0)"},
		"sequencer", "TestKafkaRecordWithItsOwnRequestIDStatesItsEpoch"},
	{plantedBug{"new-leader-reads-a-stale-kafka-epoch", "write/sequencer/kafka_overlap.go", "appliedIndex < s.termStartIndex", "appliedIndex < 0"},
		"sequencer", "TestNewLeaderTakesKafkaEpochsFromTheReplicatedState"},
	{plantedBug{"leader-stores-an-abandoned-kafka-record", "write/sequencer/kafka_overlap.go", "s.kafkaEntryIndex = s.lastIndex", "s.kafkaEntryIndex += 0"},
		"sequencer", "TestKafkaRecordOfAnAbandonedBatchIsRefused"},
	{plantedBug{"batch-keeps-a-frame-with-other-appends", "base/event/payload_frame.go",
		"if start != position {", "if start != position && i == end {"},
		"block", "TestBatchKeepsOnlyTheFramesWhoseAppendsAreComplete"},
	{plantedBug{"batch-keeps-a-refused-append-as-padding", "base/event/payload_frame.go", "return start == end", "return start <= end"},
		"block", "TestBatchKeepsOnlyDuplicatesAsPadding"},
	{plantedBug{"conflict-counts-as-padding", "write/sequencer/reply.go", "state.status >= statusOrdered && request.HasContentOf(state.original)", "state.status >= statusOrdered"},
		"sequencer", "TestOnlyADuplicateWithEqualEventsStaysInItsFrame"},
	{plantedBug{"frame-may-have-trailing-bytes", "base/event/payload_frame.go", "isLast && length == len(blocks)", "isLast"},
		"block", "TestInvalidFramesAreRejected"},
	{plantedBug{"tag-omits-the-payload", "write/block/tag.go", "Sum128(request.Payload,", "Sum128(nil,"},
		"block", "TestRelayCannotChangeATaggedRun"},
	{plantedBug{"gateway-trusts-its-relay", "write/forward/blocks.go", "isFromRelay && !f.isAuthentic(", "false && !f.isAuthentic("},
		"forward", "TestForgedRelayReplyCausesDirectResend"},
	{plantedBug{"relay-refuses-a-direct-copy", "write/forward/sent_blocks.go", " || current.isRelayed != isFromRelay", ""},
		"forward", "TestRelayAnswersOnlyItsOwnCopies"},
	{plantedBug{"repeated-refusal-answers-another-copy", "write/forward/sent_blocks.go", "answered.isAnswered = true", "owner.unansweredCount++"},
		"forward", "TestRefusalIsRetriedWhileAnEarlierCopyIsUnanswered"},
	{plantedBug{"run-answers-a-reused-attempt", "write/forward/attempt.go", "r.attempt.id != r.id", "r.attempt.id == 0"},
		"forward", "TestRunGivesEachAppendItsOffsetsAlthoughOneHasExpired"},
	{plantedBug{"relay-uses-an-intermediary", "write/forward/blocks.go", "if f.route.isDirect() {", "if f.route.exists() {"},
		"forward", "TestAppendOfAPeerGoesOnlyToTheLeaderItself"},
}

func checkPlantedBlockBugs(t *testing.T) {
	for _, bug := range plantedBlockBugs {
		requireFailureOfMutant(t, bug.plantedBug, path.Join("../write", bug.testPackage), bug.testName)
	}
}
