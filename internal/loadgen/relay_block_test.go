package loadgen

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/sequencer"
	"github.com/quorlog/quorlog/internal/wire"
)

// This file is a prototype of compression at the relay, without sockets. The real sequencer orders
// the appends of opaque blocks, and a skip bitmap hides the duplicates from readers.

// relayBlock is what a relay sends. Its requests have content hashes and no payloads.
type relayBlock struct {
	requests   []sequencer.Request
	compressed []byte
}

func compressBlock(compressor *zstd.Encoder, appends []event.Append) (block relayBlock) {
	var payloads wire.Encoder
	for _, current := range appends {
		payloads.PutBytes(current.Payload)
		block.requests = append(block.requests, sequencer.Request{
			Append: event.Append{RequestID: current.RequestID, EventCount: current.EventCount}, ContentHash: current.HashContent(),
			Deadline: clock.Instant(time.Hour), Callback: func(event.Receipt, error) {},
		})
	}
	block.compressed = compressor.EncodeAll(payloads.Buffer, nil)
	return block
}

// storeBlock orders a block, and writes:
//
//	skip bitmap bytes | compressed bytes | (request ID bytes, event count uvarint, content hash u64)...
func storeBlock(log *wire.Encoder, leader *sequencer.Sequencer, block relayBlock) {
	leader.Submit(0, block.requests...)
	draft := leader.NextBatch(0, 0)
	if draft == nil {
		return
	}
	var directory wire.Encoder
	skipped, ordered := make([]byte, (len(block.requests)+7)/8), draft.Appends
	for i, request := range block.requests {
		if len(ordered) == 0 || ordered[0].RequestID != request.Append.RequestID {
			skipped[i/8] |= 1 << (i % 8)
			continue
		}
		ordered = ordered[1:]
		directory.PutString(request.Append.RequestID)
		directory.PutUvarint(uint64(request.Append.EventCount))
		directory.PutUint64(uint64(request.ContentHash))
	}
	log.PutBytes(skipped)
	log.PutBytes(block.compressed)
	log.PutRaw(directory.Buffer)
	leader.Commit(event.Tip{Index: draft.CommitIndex + 1})
	leader.TakeReplies().Deliver()
}

func readBlocks(b *testing.B, decompressor *zstd.Decoder, log []byte) (appends []event.Append) {
	for decoder := wire.NewDecoder(log); decoder.Len() > 0; {
		skipped := decoder.ReadBytes()
		decoded, err := decompressor.DecodeAll(decoder.ReadBytes(), nil)
		if err != nil {
			b.Fatal(err)
		}
		for i, payloads := 0, wire.NewDecoder(decoded); payloads.Len() > 0; i++ {
			if payload := payloads.ReadBytes(); skipped[i/8]&(1<<(i%8)) == 0 {
				appends = append(appends, event.Append{RequestID: decoder.ReadString(), EventCount: int(decoder.ReadUvarint()), Payload: payload})
				if decoder.ReadUint64() != xxh3.Hash(payload) {
					b.Fatal("a payload differs from its content hash")
				}
			}
		}
	}
	return appends
}

func BenchmarkRelayCompression(b *testing.B) {
	expected := buildDrafts(b, PayloadJSON, 8192)[0].Appends
	var sent []event.Append
	for i, current := range expected {
		if sent = append(sent, current); i%100 == 99 {
			sent = append(sent, expected[rand.N(i)])
		}
	}
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
	decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	for _, blockLength := range []int{1, 4, 16, 140} {
		b.Run(fmt.Sprint(blockLength), func(b *testing.B) {
			var relayTime, leaderTime, readTime time.Duration
			var log wire.Encoder
			for b.Loop() {
				start := time.Now()
				var blocks []relayBlock
				for appends := range slices.Chunk(sent, blockLength) {
					blocks = append(blocks, compressBlock(compressor, appends))
				}
				relayTime, start = relayTime+time.Since(start), time.Now()
				leader := sequencer.New(sequencer.GetDefaultLimits(), event.Tip{Term: 1})
				log.Buffer = log.Buffer[:0]
				for _, block := range blocks {
					storeBlock(&log, leader, block)
				}
				leaderTime, start = leaderTime+time.Since(start), time.Now()
				actual := readBlocks(b, decompressor, log.Buffer)
				readTime += time.Since(start)
				if !slices.EqualFunc(actual, expected, func(x, y event.Append) bool { return x.RequestID == y.RequestID && slices.Equal(x.Payload, y.Payload) }) {
					b.Fatal("the log differs from the appends without their duplicates")
				}
			}
			count := float64(b.N * len(expected))
			b.ReportMetric(float64(len(log.Buffer))/float64(len(expected)), "B/append")
			b.ReportMetric(float64(relayTime)/count, "relay-ns/append")
			b.ReportMetric(float64(leaderTime)/count, "leader-ns/append")
			b.ReportMetric(count*MeanEventBytes/1e6/readTime.Seconds(), "read-MB/s")
		})
	}
}
