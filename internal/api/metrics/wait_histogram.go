package metrics

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// waitHistogram counts answered appends by their wait. It has finer buckets than it exports to
// Prometheus, because the dashboard charts its percentiles. It takes no lock.
type waitHistogram struct {
	acknowledged, failed [waitBucketCount]atomic.Uint64
	totalMicroseconds    atomic.Int64
}

// getWaitBound returns the inclusive upper bound of a bucket. index may be fractional.
func getWaitBound(index float64) time.Duration {
	return time.Duration(float64(firstBucketBound) * math.Exp2(index/waitBucketsPerDoubling))
}

func (h *waitHistogram) recordWait(wait time.Duration, isAcknowledged bool) {
	doublingCount := math.Log2(float64(max(wait, firstBucketBound)) / float64(firstBucketBound))
	index := min(int(math.Ceil(doublingCount*waitBucketsPerDoubling)), waitBucketCount-1)
	h.totalMicroseconds.Add(wait.Microseconds())
	if isAcknowledged {
		h.acknowledged[index].Add(1)
	} else {
		h.failed[index].Add(1)
	}
}

func (*waitHistogram) Describe(chan<- *prometheus.Desc) {}

func (h *waitHistogram) Collect(output chan<- prometheus.Metric) {
	count, cumulativeCounts := uint64(0), map[float64]uint64{}
	for index := range waitBucketCount {
		count += h.acknowledged[index].Load() + h.failed[index].Load()
		if index%waitBucketsPerDoubling == 0 && len(cumulativeCounts) < exportedBucketCount {
			cumulativeCounts[getWaitBound(float64(index)).Seconds()] = count
		}
	}
	description := prometheus.NewDesc("quorlog_append_duration_seconds", "Time from an append's arrival at this member to its answer.", nil, nil)
	output <- prometheus.MustNewConstHistogram(description, count, float64(h.totalMicroseconds.Load())/1e6, cumulativeCounts)
}
