package loadgen

import (
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
)

// BenchmarkTopicsAndWriters is BenchmarkCodec with three topics, and with one token for all producers or for each.
func BenchmarkTopicsAndWriters(b *testing.B) {
	for _, payload := range []Payload{PayloadJSON, PayloadRandom} {
		for _, variant := range []struct {
			topics      []string
			writerCount int
		}{{}, {writerCount: 1}, {writerCount: PeakProducers}, {topics: []string{"parcel-scans", "payments", "refunds"}}} {
			drafts, random := buildDrafts(b, workload{seed: 1, payload: payload, topics: variant.topics}, 64), splitMix(1)
			for _, draft := range drafts {
				for i := 0; i < len(draft.Appends) && variant.writerCount > 0; i++ {
					draft.Appends[i].Writer = fmt.Sprint("depot-", random.drawInt(0, variant.writerCount))
				}
			}
			name := fmt.Sprintf("%s/topics=%d/writers=%d", payload, len(variant.topics), variant.writerCount)
			b.Run(name+"/encode", func(b *testing.B) { measureEncoding(b, drafts, event.CodecZstd) })
			b.Run(name+"/read", func(b *testing.B) { measureReading(b, drafts, event.CodecZstd) })
		}
	}
}
