package transport

import (
	"slices"
	"sync"
)

// A send queue copies headers and small parts into pooled blocks of fixed sizes. It therefore holds
// little more than its queued bytes, which is what memory budgets charge, and nothing when it is empty.

var (
	firstBlockPool = sync.Pool{New: func() any { return new([firstBlockBytes]byte) }}
	nextBlockPool  = sync.Pool{New: func() any { return new([nextBlockBytes]byte) }}
)

type sendBlock struct {
	bytes []byte
	// endPosition is the value of sender.writtenBytes from which no chunk references the block.
	// It is set when the next block is added.
	endPosition int64
}

func (b sendBlock) returnToPool() {
	if len(b.bytes) == firstBlockBytes {
		firstBlockPool.Put((*[firstBlockBytes]byte)(b.bytes))
	} else {
		nextBlockPool.Put((*[nextBlockBytes]byte)(b.bytes))
	}
}

// endChunk moves what buffer has collected to chunks, and keeps the rest of its block.
func (s *sender) endChunk() {
	if len(s.buffer) > 0 {
		s.chunks, s.buffer = append(s.chunks, s.buffer), s.buffer[len(s.buffer):]
	}
}

// addBlock continues buffer in an empty block. queuedBytes must include the frame that is being queued.
func (s *sender) addBlock() {
	s.endChunk()
	var bytes []byte
	if len(s.blocks) == 0 {
		bytes = firstBlockPool.Get().(*[firstBlockBytes]byte)[:]
	} else {
		s.blocks[len(s.blocks)-1].endPosition = s.writtenBytes + int64(s.queuedBytes)
		bytes = nextBlockPool.Get().(*[nextBlockBytes]byte)[:]
	}
	s.blocks, s.buffer = append(s.blocks, sendBlock{bytes: bytes}), bytes[:0]
}

func (s *sender) copyPart(part []byte) {
	for freeBytes := cap(s.buffer) - len(s.buffer); len(part) > freeBytes; freeBytes = cap(s.buffer) {
		s.buffer, part = append(s.buffer, part[:freeBytes]...), part[freeBytes:]
		s.addBlock()
	}
	s.buffer = append(s.buffer, part...)
}

// releaseWrittenBlocks keeps the last block unless the queue is empty.
func (s *sender) releaseWrittenBlocks() {
	count := 0
	for count < len(s.blocks)-1 && s.blocks[count].endPosition <= s.writtenBytes {
		count++
	}
	if s.queuedBytes == 0 {
		count, s.buffer = len(s.blocks), nil
	}
	for _, block := range s.blocks[:count] {
		block.returnToPool()
	}
	s.blocks = slices.Delete(s.blocks, 0, count)
}
