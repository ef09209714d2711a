package service

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

// QuotaUse is what a client with a quota is about to append.
type QuotaUse struct {
	TokenName string
	event.Quota
	// SenderID identifies the client within the member, and is not 0.
	SenderID              uint64
	EventCount, ByteCount int
}

// QuotaAcquirer serves an API that must wait for a quota before it builds its appends. Those then have Quota.IsAcquired.
type QuotaAcquirer interface {
	// AcquireQuota calls callback by deadline, with nil once the quota covers use. It never blocks, and callback must not.
	AcquireQuota(use QuotaUse, deadline time.Time, callback func(error))
	// RefundQuota returns an acquired use for which no append has started.
	RefundQuota(use QuotaUse)
}

// Usage is the body of GET /v1/usage: the busiest token names and topics of the last 5 to 10 s, as the leader estimates them.
type Usage struct {
	Tokens []UsageRate `json:"tokens"`
	Topics []UsageRate `json:"topics"`
}

// UsageRate is what has reached the leader for one name, including duplicates.
type UsageRate struct {
	Name            string  `json:"name"`
	EventsPerSecond float64 `json:"events_per_second"`
	BytesPerSecond  float64 `json:"bytes_per_second"`
}

// UsageReporter asks the leader for its Usage.
type UsageReporter interface {
	ReportUsage(ctx context.Context) (Usage, error)
}
