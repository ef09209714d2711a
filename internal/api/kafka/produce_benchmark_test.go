package kafkaapi

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// BenchmarkSmallProduce is one request with one record of 500 bytes, from a client that allocates nothing, to a log that stores nothing.
func BenchmarkSmallProduce(b *testing.B) {
	const sequencePosition, checksumPosition, pipelineDepth = 53, 17, 4
	config := newConfig(servicetest.NewLog())
	config.Backend.Appender = servicetest.AppenderFunc(func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		callback(event.Receipt{Count: 1}, nil)
	})
	conn, body := dialNewServer(b, config), testBatch{topic: "scans"}.buildRequest(strings.Repeat("x", 500))
	conn.clientID, body.TimeoutMillis = "depot-7", 10_000
	conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: franzSoftwareName})
	frame, table := conn.encodeRequest(body), crc32.MakeTable(crc32.Castagnoli)
	// Three empty lists of tags follow the batch.
	batch := frame[len(frame)-3-len(body.Topics[0].Partitions[0].Records) : len(frame)-3]
	response := conn.roundTrip(body)
	responses, frames := make([]byte, pipelineDepth*(9+len(response.AppendTo(nil)))), []byte(nil)
	b.ReportAllocs()
	for sequence := uint32(1); b.Loop(); sequence++ {
		binary.BigEndian.PutUint32(batch[sequencePosition:], sequence)
		binary.BigEndian.PutUint32(batch[checksumPosition:], crc32.Checksum(batch[checksumPosition+4:], table))
		if frames = append(frames, frame...); sequence%pipelineDepth > 0 {
			continue
		}
		_, err := conn.Write(frames)
		requireNoError(b, err)
		_, err = io.ReadFull(conn, responses)
		requireNoError(b, err)
		frames = frames[:0]
	}
}
