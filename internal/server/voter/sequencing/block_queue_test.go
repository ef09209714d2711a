package sequencing

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

func TestBlockQueueReturnsEveryAcceptedBlockInOrder(t *testing.T) {
	const producerCount, requestCount, stepCount = 8, 2000, 100
	queue := newBlockQueue(1)
	var acceptedCounts, takenCounts [producerCount]uint64
	var producers sync.WaitGroup
	for producer := range uint64(producerCount) {
		producers.Go(func() {
			for count := &acceptedCounts[producer]; *count < requestCount; *count++ {
				if !queue.addBlock([]sequencer.Request{{ChainPosition: chain.Position{ChainID: producer, Sequence: *count}}}) {
					return
				}
			}
		})
	}
	var taken [][]sequencer.Request
	for ; len(taken) < requestCount; runtime.Gosched() {
		maxCount := len(taken) + stepCount
		if taken, _ = queue.takeBlocks(taken, stepCount); len(taken) > maxCount {
			t.Fatalf("takeBlocks returned %d requests, expected at most %d", len(taken), maxCount)
		}
	}
	taken = queue.takeLastBlocks(taken)
	producers.Wait()
	for _, request := range slices.Concat(taken...) {
		if expected := takenCounts[request.ChainPosition.ChainID]; request.ChainPosition.Sequence != expected {
			t.Fatalf("the queue returned %+v, expected sequence %d", request.ChainPosition, expected)
		}
		takenCounts[request.ChainPosition.ChainID]++
	}
	if takenCounts != acceptedCounts {
		t.Errorf("the queue returned %v requests, expected %v", takenCounts, acceptedCounts)
	}
	if isAdded := queue.addBlock(make([]sequencer.Request, 1)); isAdded || queue.isFull() {
		t.Errorf("after the close addBlock is %t and isFull is %t, expected false", isAdded, queue.isFull())
	}
}
