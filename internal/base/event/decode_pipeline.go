package event

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// bytesPerDecoder is the uncompressed size that justifies one more goroutine.
	bytesPerDecoder = 128 << 10
	// maxDecoderCount includes the consumer's goroutine.
	maxDecoderCount = 4
)

// decodePipeline decompresses batches ahead of the goroutine that consumes them in order.
type decodePipeline struct {
	tasks []decodeTask
	// takenCount is the length of the prefix of tasks that decoders have taken. It may exceed len(tasks).
	takenCount atomic.Int64
	decoders   sync.WaitGroup
}

// startDecodePipeline has one task for each batch with events in scan.
func startDecodePipeline(scan *Scan) *decodePipeline {
	p, decodedBytes, isFiltered := &decodePipeline{tasks: make([]decodeTask, 0, len(scan.Batches))}, 0, !scan.Filter.IsZero()
	for _, batch := range scan.Batches {
		if max(scan.From, batch.FirstOffset()) >= min(scan.End, batch.EndOffset()) || scan.Filter.HasTopic() && !batch.MayHaveTopic(scan.Filter.Topic) {
			continue
		}
		shared := scan.Decodings[batch.Index()]
		p.tasks = append(p.tasks, decodeTask{batch: decodedBatch{Batch: batch}, shared: shared, needsSummaries: isFiltered})
		if batch.Codec() != CodecNone && (shared == nil || !shared.isClaimed.Load()) {
			decodedBytes += batch.getPayloadBytes()
		}
	}
	if decodedBytes >= bytesPerDecoder {
		for range min(1+decodedBytes/bytesPerDecoder, maxDecoderCount, len(p.tasks), runtime.GOMAXPROCS(0)) - 1 {
			p.decoders.Go(func() {
				for task := p.takeTask(); task != nil; task = p.takeTask() {
					task.decodeUnlessClaimed()
				}
			})
		}
	}
	return p
}

// takeTask returns nil if every task is taken.
func (p *decodePipeline) takeTask() *decodeTask {
	if index := p.takenCount.Add(1) - 1; index < int64(len(p.tasks)) {
		return &p.tasks[index]
	}
	return nil
}

// awaitBatch returns the result of tasks[index]. It blocks only if no other task is left to run.
func (p *decodePipeline) awaitBatch(index int) (*decodedBatch, error) {
	awaited := &p.tasks[index]
	for !awaited.isDone.Load() && (awaited.shared == nil || !awaited.shared.isDone.Load()) {
		task := p.takeTask()
		if task == nil {
			break
		}
		task.decodeUnlessClaimed()
	}
	awaited.decodeOnce()
	return &awaited.batch, awaited.err
}

// stopDecoders returns once no goroutine reads the batches, whose memory the caller may reuse.
func (p *decodePipeline) stopDecoders() {
	p.takenCount.Store(int64(len(p.tasks)))
	p.decoders.Wait()
}

// decodeTask is the decompression of one batch. batch.payloads and err are valid once isDone is set.
type decodeTask struct {
	batch decodedBatch
	// shared may be nil.
	shared         *SharedDecoding
	needsSummaries bool
	err            error
	once           sync.Once
	isDone         atomic.Bool
}

// decodeUnlessClaimed leaves a batch to the reader that has started it, so that readers of the same batches divide them.
func (t *decodeTask) decodeUnlessClaimed() {
	if t.shared == nil || !t.shared.isClaimed.Swap(true) {
		t.decodeOnce()
	}
}

// decodeOnce returns when the task is done, by this goroutine or by another.
func (t *decodeTask) decodeOnce() {
	t.once.Do(func() {
		t.batch, t.err = t.shared.decodeBatch(t.batch.Batch, t.needsSummaries)
		t.isDone.Store(true)
	})
}

// decodePayloads returns the uncompressed payloads, which alias b if it has CodecNone.
func (b Batch) decodePayloads() ([]byte, error) {
	if b.Codec() == CodecNone {
		return b.getPayloadBlock(), nil
	}
	payloads := make([]byte, b.getPayloadBytes(), b.getPayloadBytes()+decodeSlackBytes)
	return payloads, b.decompressPayloads(payloads)
}

// decompressPayloads fills payloads, which has the uncompressed length. b does not have CodecNone.
func (b Batch) decompressPayloads(payloads []byte) error {
	if err := b.Codec().decodeBlock(payloads, b.getPayloadBlock()); err != nil {
		return fmt.Errorf("%w: the %s block of batch %d: %w", ErrCorruptBatch, b.Codec(), b.Index(), err)
	}
	return nil
}
