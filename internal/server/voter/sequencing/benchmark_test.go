package sequencing

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// channelLog passes each batch to the indexer once and retains nothing.
type channelLog chan event.Batch

func (channelLog) LogPosition() event.LogPosition { return event.LogPosition{} }

func (l channelLog) ReadBatches(ctx context.Context, _ event.Index, _ int) ([]event.Batch, error) {
	select {
	case batch := <-l:
		return []event.Batch{batch}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (channelLog) IsCold(event.Offset) bool { return false }

func (channelLog) ReadForLookup(context.Context, event.Offset, event.Offset) ([]event.Batch, func(), error) {
	return nil, nil, errors.ErrUnsupported
}

// countingSender implements block.Sender for one closed loop.
type countingSender struct {
	b          *testing.B
	unanswered sync.WaitGroup
}

func (s *countingSender) QueueReply(reply *block.Reply) {
	for _, run := range reply.Runs {
		if run.Outcome == block.Failed {
			s.b.Error(run.Problem)
		}
		if run.Outcome != block.Deferred {
			s.unanswered.Add(-run.Count)
		}
	}
}

func (s *countingSender) FlushReplies() {}

// blockTemplate is an encoded block whose request IDs can be replaced.
type blockTemplate struct {
	encoded     []byte
	idPositions []int
}

func newBlockTemplate(data [][]byte, isRelayed bool) (template blockTemplate) {
	var sent block.Block
	for i := range data {
		request, _ := event.NewAppend(uuid.NewString(), "", event.Event{Topic: "scans", Key: fmt.Append(nil, "parcel-", rand.IntN(1e6)), Data: data[i]})
		request.Writer, request.Timeout = "depot", time.Minute
		sent.Entries = append(sent.Entries, block.Entry{Append: request})
		if isRelayed {
			sent.Entries[i].Origin = block.Origin{Gateway: fmt.Sprint("gateway-", i/8), ID: block.ID(i)}
		}
	}
	var encoder wire.Encoder
	new(block.Encoder).Encode(&encoder, &sent, isRelayed)
	template.encoded = encoder.Buffer
	for _, entry := range sent.Entries {
		template.idPositions = append(template.idPositions, bytes.Index(template.encoded, []byte(entry.Append.RequestID)))
	}
	return template
}

// BenchmarkBlocks reports the leader's CPU time for a JSON append of 522 bytes, from its frame to its reply, without
// sockets and with a log that commits at once. Relayed blocks are compressed, and get tags. About 1% of the appends are duplicates.
func BenchmarkBlocks(b *testing.B) {
	b.Run("direct-1", func(b *testing.B) { runBlockBenchmark(b, 1, false) })
	b.Run("direct-8", func(b *testing.B) { runBlockBenchmark(b, 8, false) })
	b.Run("relayed-64", func(b *testing.B) { runBlockBenchmark(b, 64, true) })
	b.Run("relayed-128", func(b *testing.B) { runBlockBenchmark(b, 128, true) })
}

func runBlockBenchmark(b *testing.B, blockLength int, isRelayed bool) {
	const duplicateShare = 0.01
	const connectionCount, burstLength = 32, 256
	log := make(channelLog, 1024)
	var pipeline *Pipeline
	pipeline, _ = runPipeline(b, Config{
		FS: vfs.OS, IndexDirectory: b.TempDir(), Log: log, Codec: event.CodecZstd, DigestBytes: 128 << 20, FindPartitionCount: func(string) int { return 12 },
		Propose: func(batch event.Batch) bool {
			log <- batch
			pipeline.ApplyControl(node.Control{Kind: node.ControlCommit, LogPosition: batch.LogPosition()})
			return true
		},
	})
	first := event.BuildBatch(event.LogPosition{}, 1, 0, 0, nil)
	log <- first
	pipeline.ApplyControl(node.Control{Kind: node.ControlLead, LogPosition: first.LogPosition()})
	authenticator := block.NewAuthenticator(block.ReceiptKey{})
	reader := sequencer.BlockReader{FindAuthenticator: func(string) *block.Authenticator { return authenticator }}
	var templates []blockTemplate
	for data := range slices.Chunk(loadgen.GenerateEventData(connectionCount*burstLength, 522), blockLength) {
		templates = append(templates, newBlockTemplate(data, isRelayed))
	}
	b.ReportAllocs()
	b.ResetTimer()
	startTime := getCPUTime()
	var connections sync.WaitGroup
	for burst := range slices.Chunk(templates, burstLength/blockLength) {
		connections.Go(func() {
			var decoder block.Decoder
			var received block.Block
			sender := &countingSender{b: b}
			for range b.N/(connectionCount*burstLength) + 1 {
				sender.unanswered.Add(burstLength)
				for _, template := range burst {
					for _, position := range template.idPositions {
						if rand.Float64() >= duplicateShare {
							strconv.AppendUint(template.encoded[:position+24], rand.Uint64()>>16|1<<47, 16)
							strconv.AppendUint(template.encoded[:position], rand.Uint64()>>32|1<<31, 16)
						}
					}
					if err := decoder.Decode(slices.Clone(template.encoded), &received); err != nil {
						b.Error(err)
					}
					pipeline.PrepareBlock(reader.ReadBlock(clock.Now(), &received, sender))()
				}
				sender.unanswered.Wait()
			}
		})
	}
	connections.Wait()
	b.ReportMetric(float64(getCPUTime()-startTime)/float64(b.N), "cpu-ns/op")
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
