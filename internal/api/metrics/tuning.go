package metrics

import "time"

const (
	// Exported histograms have buckets that double from firstBucketBound to 8 s, which exceeds the
	// default timeout of a request. Each bucket costs a time series for each member.
	firstBucketBound    = 500 * time.Microsecond
	exportedBucketCount = 15
	// waitBucketsPerDoubling puts every wait within 10% of its bucket's geometric mean.
	waitBucketsPerDoubling = 4
	// waitBucketCount reaches 35 minutes. The last bucket also takes longer waits.
	waitBucketCount = 22*waitBucketsPerDoubling + 1

	// summaryWindow is how long a commit counts toward the summary in the status.
	summaryWindow = 2 * time.Second
	// maxSampleCount bounds the durations that one status request sorts.
	maxSampleCount = 4096
)
