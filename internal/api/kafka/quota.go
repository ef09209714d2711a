package kafkaapi

import (
	"context"
	"errors"
	"time"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// A part of a Produce waits for its token's quota before anything else, as if it were still in the socket. A wait after
// the check of the producer's epoch would let a batch be stored behind those of a later epoch, or expire its appends.

// quotaCharge is what a part has acquired from its token's quota. Its TokenName is empty without a quota.
type quotaCharge struct {
	service.QuotaUse
	// refusal, unless nil, is the retriable answer to all batches of the part.
	refusal error
}

// waitForQuota acquires the records of the decoded batches, and their bytes before compression. Its error closes the connection.
// The memory is not pinned meanwhile, so a throttled connection cannot keep it from other clients.
func (c *connection) waitForQuota(ctx context.Context, produce *pendingProduce) (charge quotaCharge, err error) {
	received, body := produce.received, produce.body
	limit := received.grant.GetQuota()
	if limit == nil || received.authorizationError != nil || c.checkProduce(body) != nil {
		return charge, nil
	}
	charge.QuotaUse = service.QuotaUse{TokenName: received.grant.GetTokenName(), Quota: limit.Quota, SenderID: uint64(c.id)}
	for _, produced := range body.batches {
		if batch, err := kafkarecord.ParseHeader(produced.encoded); err == nil {
			charge.EventCount += min(max(int(batch.Header.NumRecords), 0), len(produced.encoded))
			if limit.MaxBytesRate == 0 {
				charge.ByteCount += len(produced.encoded) - kafkarecord.HeaderBytes
			} else {
				charge.ByteCount += batch.MeasureRecords(c.Backend.Resources.KafkaDecoders)
			}
		}
	}
	timeout := min(max(body.timeout, service.DefaultTimeout), overloadTimeout)
	if body.acks == 0 {
		timeout = overloadTimeout
	}
	acquired, startTime := make(chan error, 1), time.Now()
	c.Backend.AcquireQuota(charge.QuotaUse, startTime.Add(timeout), func(err error) { acquired <- err })
	select {
	case err = <-acquired:
	case <-ctx.Done():
		if err = ctx.Err(); body.acks != 0 {
			return charge, err
		}
	}
	if wait := time.Since(startTime); wait >= minThrottleTime {
		c.throttle.recordDelay(wait)
	}
	// Records with acks=0 are never sent again, and an append outlasts a short loss of the quorum. Both are charged afterwards.
	if errors.Is(err, problem.QuotaExceeded) && body.acks != 0 {
		charge.refusal = err
	} else if err != nil {
		charge.EventCount, charge.ByteCount = 0, 0
	}
	produce.filter.deadline = time.Now().Add(registryTimeout)
	return charge, c.recordArrival(received)
}

// deductBatch leaves in the charge what has not been used, which is negative if the events take more than their records.
func (q *quotaCharge) deductBatch(pending *pendingBatch) {
	for i := 0; q.TokenName != "" && pending.outcome != nil && i < len(pending.appends); i++ {
		q.EventCount, q.ByteCount = q.EventCount-pending.appends[i].EventCount, q.ByteCount-len(pending.appends[i].Payload)
	}
}

// settleCharge refunds the batches that have not started, and acquires what the others have used beyond charge.
// Only the connection's next part waits for that.
func (c *connection) settleCharge(charge *quotaCharge) {
	if unused := charge.QuotaUse; unused.EventCount > 0 && charge.refusal == nil {
		unused.ByteCount = max(unused.ByteCount, 0)
		c.Backend.RefundQuota(unused)
	}
	if charge.EventCount < 0 || charge.ByteCount < 0 {
		charge.EventCount, charge.ByteCount = max(-charge.EventCount, 0), max(-charge.ByteCount, 0)
		c.Backend.AcquireQuota(charge.QuotaUse, time.Now().Add(overloadTimeout), func(error) {})
	}
}
