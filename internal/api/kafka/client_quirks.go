package kafkaapi

import (
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// quirkSet is the behaviours of a client library that the protocol does not state. Only this file identifies libraries.
type quirkSet uint32

const (
	// quirkRebuildsRetries means that a retry may have other boundaries and another partition. See sequence_reuse.go.
	quirkRebuildsRetries quirkSet = 1 << iota
	// quirkKeepsReadReplica means that a consumer keeps its preferred replica for 5 minutes, whatever happens to the leader.
	// It restarts only if Metadata lists that replica, and the replica refuses connections.
	quirkKeepsReadReplica
	// quirkStaysWithReplica means that a consumer retries a preferred replica that it cannot reach, for 10 to 30 minutes. See consumer_tracker.go.
	quirkStaysWithReplica
	// quirkNeedsListedReplica means that a consumer keeps a preferred replica that Metadata no longer lists, for 30 minutes or until the leader changes.
	quirkNeedsListedReplica
	// quirkIgnoresCoordinatorAddress means that the client takes only the node ID from FindCoordinator, and loads no metadata if it cannot dial that node.
	quirkIgnoresCoordinatorAddress
	// quirkRetriesSameBroker means that the client repeats a Metadata on one broker until that closes the connection.
	quirkRetriesSameBroker
	// quirkTakesOnlyBrokers marks a Metadata from whose response the client takes only the brokers, and only if it has no error.
	quirkTakesOnlyBrokers
	// quirkIgnoresEmptyBrokerList means that an admin client reads only the controller, and a consumer ignores a response without brokers.
	quirkIgnoresEmptyBrokerList
	// quirkRetriesUnknownTopic means that UNKNOWN_TOPIC_OR_PARTITION makes the client ask one of the listed brokers.
	quirkRetriesUnknownTopic
	// quirkTrustsLeaderEpoch means that the client ignores Metadata whose leader epoch has not risen. The epochs here
	// neither follow the leader nor always increase, so such a client could stay with a failed gateway.
	quirkTrustsLeaderEpoch
	// quirkSendsEpochZero means that a Fetch has the leader epoch 0 where Metadata had -1.
	quirkSendsEpochZero
	// quirkNeedsShortNodeIDs means that the client crashes on a controller ID above 24 bits. librdkafka 2.3 to 2.14 copies the
	// cluster ID of DescribeCluster as a C string, which ends only if the next byte, the highest of that ID, is 0.
	quirkNeedsShortNodeIDs
	// quirkRejectsEmptyBatch means that a batch without records crashes the consumer.
	quirkRejectsEmptyBatch
	// quirkMayBeKafkaGo marks the Fetch version of kafka-go's Reader. See isKafkaGo.
	quirkMayBeKafkaGo
	// quirkRejectsEmptyControlBatch means that a control batch must have a record. Other clients get their empty
	// batches as control batches, because librdkafka takes any other for a truncated response.
	quirkRejectsEmptyControlBatch
	// quirkMatchesInternalTopics marks a Metadata to whose list of all topics the client may apply a pattern, also to the internal ones.
	quirkMatchesInternalTopics
	// quirkMarksPatternRequests means that such a Metadata never allows the creation of topics, unlike those of producers and admin clients.
	quirkMarksPatternRequests
	// quirkMergesFetches means that a consumer delivers the records of both responses if two for one position arrive together. See fetch_merge.go.
	quirkMergesFetches
	// quirkRetriesUnsupportedTransaction means that only an authorization error ends the search for a transaction coordinator. The client prints the message.
	quirkRetriesUnsupportedTransaction
	// quirkStallsAfterThrottle means that a producer sleeps until its next unrelated timeout after any throttle time.
	quirkStallsAfterThrottle
	// quirkWrapsEpochs means that a producer keeps its ID after its last epoch. Others ask for a new one. See epoch_wrap.go.
	quirkWrapsEpochs
	// quirkRestampsRetries means that the records of a retry may have new timestamps.
	quirkRestampsRetries
)

func (q quirkSet) has(quirk quirkSet) bool { return q&quirk != 0 }

// What clients call themselves in ApiVersions.
const (
	confluentSoftwarePrefix = "confluent-kafka-"
	franzSoftwareName       = "kgo"
	javaSoftwareName        = "apache-kafka-java"
	kafkaPythonSoftwareName = "kafka-python"
	saramaSoftwareName      = "sarama"
)

// The versions of requests that identify clients.
const (
	// minSoftwareNameVersion is the first ApiVersions in which a client names its software.
	minSoftwareNameVersion = 3
	// minTrustedEpochVersion is the first Metadata whose leader epochs Java and librdkafka trust.
	minTrustedEpochVersion = 9
	// minEmptyBatchVersion is the Fetch of Kafka 2.1.
	minEmptyBatchVersion = 10
	// kafkaJSAPIVersionsVersion is sent only to a bootstrap server.
	kafkaJSAPIVersionsVersion = 2
	kafkaJSMetadataVersion    = 6
	kafkaJSFetchVersion       = 11
	kafkaGoFetchVersion       = 10
	kafkaPythonFetchVersion   = 10
	kafkaPythonProduceVersion = 8
	// kafkaPythonMetadataVersion is the first in which its admin client marks its lists of topics, and the last of its release 2.
	kafkaPythonMetadataVersion = 8
)

// quirkTable gives a request the quirks of all rows that match it.
var quirkTable = []struct {
	clients string
	quirks  quirkSet
	matches func(*clientFingerprint) bool
}{
	{"kafkajs, which cannot be told from others without a software name", quirkRebuildsRetries, func(f *clientFingerprint) bool {
		return !f.hasSoftwareName
	}},
	{"kafkajs", quirkKeepsReadReplica, func(f *clientFingerprint) bool {
		return f.isRequest(kmsg.Fetch, kafkaJSFetchVersion) && f.softwareName == ""
	}},
	{"kafkajs", quirkKeepsReadReplica | quirkRetriesSameBroker, func(f *clientFingerprint) bool {
		return f.isRequest(kmsg.Metadata, kafkaJSMetadataVersion)
	}},
	{"kafkajs", quirkMatchesInternalTopics, func(f *clientFingerprint) bool {
		return f.isRequest(kmsg.Metadata, kafkaJSMetadataVersion) && f.softwareName == ""
	}},
	{"librdkafka, under any name but those of other libraries", quirkMatchesInternalTopics | quirkMarksPatternRequests | quirkRetriesUnsupportedTransaction | quirkWrapsEpochs, func(f *clientFingerprint) bool {
		return !slices.Contains([]string{"", franzSoftwareName, javaSoftwareName, kafkaPythonSoftwareName, saramaSoftwareName}, f.softwareName)
	}},
	{"kafkajs at its bootstrap server", quirkTakesOnlyBrokers, func(f *clientFingerprint) bool {
		return f.isRequest(kmsg.Metadata, kafkaJSMetadataVersion) && f.apiVersionsVersion == kafkaJSAPIVersionsVersion && !f.hasMetadata
	}},
	{"kafka-python 2", quirkIgnoresEmptyBrokerList, func(f *clientFingerprint) bool {
		return f.isRequest(kmsg.Metadata, kafkaPythonMetadataVersion) && f.softwareName == kafkaPythonSoftwareName
	}},
	{"kafka-python, which names its software only on its first connection", quirkMergesFetches, func(f *clientFingerprint) bool {
		return f.softwareName == kafkaPythonSoftwareName || f.key == kmsg.Fetch && f.version <= kafkaPythonFetchVersion && f.softwareName == ""
	}},
	{"kafka-python, and others that name no software", quirkStallsAfterThrottle, func(f *clientFingerprint) bool {
		return f.key == kmsg.Produce && (f.softwareName == kafkaPythonSoftwareName || f.softwareName == "" && f.version <= kafkaPythonProduceVersion)
	}},
	{"kafka-python 2.0.2, and others before Kafka 2.1", quirkRejectsEmptyBatch, func(f *clientFingerprint) bool {
		return f.key == kmsg.Fetch && f.version < minEmptyBatchVersion
	}},
	{"aiokafka, which names no software", quirkRejectsEmptyControlBatch, func(f *clientFingerprint) bool {
		return f.softwareName == ""
	}},
	{"sarama", quirkRetriesUnknownTopic, func(f *clientFingerprint) bool {
		return f.softwareName == saramaSoftwareName
	}},
	{"sarama, and kafkajs, which names no software", quirkRestampsRetries, func(f *clientFingerprint) bool {
		return f.softwareName == saramaSoftwareName || f.softwareName == ""
	}},
	{"franz-go and sarama", quirkStaysWithReplica, func(f *clientFingerprint) bool {
		return f.softwareName == franzSoftwareName || f.softwareName == saramaSoftwareName
	}},
	{"franz-go", quirkNeedsListedReplica | quirkIgnoresCoordinatorAddress, func(f *clientFingerprint) bool {
		return f.softwareName == franzSoftwareName
	}},
	{"segmentio/kafka-go", quirkMayBeKafkaGo, func(f *clientFingerprint) bool {
		return f.isRequest(kmsg.Fetch, kafkaGoFetchVersion)
	}},
	{"Java and librdkafka, but not franz-go, which needs the epoch to detect a restore", quirkTrustsLeaderEpoch, func(f *clientFingerprint) bool {
		return f.key == kmsg.Metadata && f.version >= minTrustedEpochVersion && f.softwareName != franzSoftwareName
	}},
	{"librdkafka, whose bindings have many names", quirkSendsEpochZero, func(f *clientFingerprint) bool {
		return f.softwareName != "" && f.softwareName != franzSoftwareName && f.softwareName != kafkaPythonSoftwareName
	}},
	{"Confluent's bindings of librdkafka", quirkNeedsShortNodeIDs, func(f *clientFingerprint) bool {
		return strings.HasPrefix(f.softwareName, confluentSoftwarePrefix)
	}},
}

// clientFingerprint is what a connection's requests have shown about its client library.
type clientFingerprint struct {
	// softwareName is from ApiVersions, or empty. hasSoftwareName means that a version with that field has arrived.
	softwareName    string
	hasSoftwareName bool
	// apiVersionsVersion is that of the last ApiVersions, and hasMetadata whether a Metadata has followed it.
	apiVersionsVersion int16
	hasMetadata        bool
	// key, version and quirks are those of the latest request.
	key     kmsg.Key
	version int16
	quirks  quirkSet
}

func (f *clientFingerprint) isRequest(key kmsg.Key, version int16) bool {
	return f.key == key && f.version == version
}

// addRequest sets received.quirks.
func (f *clientFingerprint) addRequest(received *request) {
	f.key, f.version, f.quirks = received.key, received.version, 0
	if f.key == kmsg.ApiVersions {
		f.apiVersionsVersion, f.hasMetadata, f.hasSoftwareName = f.version, false, f.hasSoftwareName || f.version >= minSoftwareNameVersion
		if body := (kmsg.ApiVersionsRequest{Version: f.version}); f.version <= maxAPIVersionsVersion && body.ReadFrom(received.body) == nil {
			f.softwareName = body.ClientSoftwareName
		}
	}
	for _, row := range quirkTable {
		if row.matches(f) {
			f.quirks |= row.quirks
		}
	}
	received.quirks, f.hasMetadata = f.quirks, f.hasMetadata || f.key == kmsg.Metadata
}

// acceptsEmptyBatch also excludes segmentio/kafka-go, which returns to offset 1 after such a batch.
func (q quirkSet) acceptsEmptyBatch(requested kmsg.FetchRequestTopicPartition) bool {
	return !q.has(quirkRejectsEmptyBatch) && !q.isKafkaGo(requested)
}

// isKafkaGo relies on the other clients of its version sending a leader epoch, or -1 as the log start offset.
func (q quirkSet) isKafkaGo(requested kmsg.FetchRequestTopicPartition) bool {
	return q.has(quirkMayBeKafkaGo) && requested.CurrentLeaderEpoch < 0 && requested.LogStartOffset == 0
}

// mayMatchWholeLog takes a Metadata for all topics. A pattern that matched event.WholeLogTopic would get each record twice.
func (q quirkSet) mayMatchWholeLog(body *kmsg.MetadataRequest) bool {
	return q.has(quirkMatchesInternalTopics) && (!q.has(quirkMarksPatternRequests) || !body.AllowAutoTopicCreation)
}
