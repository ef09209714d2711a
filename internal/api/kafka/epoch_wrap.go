package kafkaapi

import (
	"context"

	kafkaproducer "github.com/quorlog/quorlog/internal/api/kafka/producer"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
)

// wrappedProducer is a producer ID as the client sends it, and how often its epochs had wrapped at epoch.
type wrappedProducer struct {
	isKnown   bool
	id        int64
	epoch     int16
	wrapCount int64
}

func (w wrappedProducer) covers(header kafkaproducer.Header) bool {
	return w.isKnown && w.id == header.ProducerID && w.epoch <= header.Epoch && header.Epoch-w.epoch < maxCachedEpochs
}

// unwrapProducer returns a wrapCount of 0 after an error, which holds for the rest of the request.
func (c *connection) unwrapProducer(ctx context.Context, produce *pendingProduce, selected runKey, header kafkaproducer.Header) (wrappedProducer, error) {
	unwrapped := wrappedProducer{id: header.ProducerID, epoch: header.Epoch}
	switch {
	case header.ProducerID < 0 || !c.client.quirks.has(quirkWrapsEpochs):
		return unwrapped, nil
	case c.producer.covers(header):
		unwrapped.wrapCount = c.producer.wrapCount
		return unwrapped, nil
	}
	// The successors of a failed batch are refused without a wait.
	if owner := c.runs.runs[selected]; owner != nil && owner.producer.id == header.ProducerID {
		continued := header
		continued.ProducerID = owner.Key.ID
		if applyStep(owner, func(run *kafkaproducer.Run) bool { return run.IsContinuedBy(continued) }) {
			return owner.producer, nil
		}
	}
	if produce.unwrapError != nil {
		return unwrapped, produce.unwrapError
	}
	var wrapCount int64
	err := c.callLeader(ctx, func() (err error) {
		wrapCount, err = c.Store.CountEpochWraps(ctx, header.ProducerID, header.Epoch)
		return err
	})
	if err != nil {
		produce.unwrapError = newEntryError(err)
		return unwrapped, produce.unwrapError
	}
	unwrapped.isKnown, unwrapped.wrapCount = true, wrapCount
	c.producer = unwrapped
	return unwrapped, nil
}

// getIdentityBeforeWrap returns that of the last epoch before the latest wrap of the batch's producer.
func (p *pendingBatch) getIdentityBeforeWrap() (_ kafkaproducer.Identity, hasWrapped bool) {
	producer := p.run.producer
	if producer.wrapCount == 0 {
		return kafkaproducer.Identity{}, false
	}
	header := kafkaproducer.Header{ProducerID: kafkastate.GetWrappedID(producer.id, producer.wrapCount-1), Epoch: kafkastate.LastEpoch}
	return kafkaproducer.NewIdentity(p.topic, p.partition, header, nil), true
}
