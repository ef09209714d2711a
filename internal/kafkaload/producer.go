package kafkaload

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/internal/kafkaapi"
	"github.com/quorlog/quorlog/internal/notify"
)

// maxRecordInterval is near the commit latency, so that a producer has several batches in flight.
const maxRecordInterval = 2 * time.Millisecond

var codecs = []kgo.CompressionCodec{kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()}

// producer sends records whose key is its name, and whose values count from 0.
type producer struct {
	name      string
	sentCount atomic.Int64
	stopped   chan struct{}

	mutex sync.Mutex
	// offsets has the acknowledged offset of each record.
	offsets []int64
}

func (l *Load) startProducer(index int) error {
	p := &producer{name: fmt.Sprint("kafka-producer-", index), stopped: make(chan struct{})}
	connection, err := l.addClient(p.name, kgo.DefaultProduceTopic(kafkaapi.Topic), kgo.ProducerBatchCompression(codecs[index%len(codecs)]),
		kgo.ProducerLinger(0), kgo.ProduceRequestTimeout(requestTimeout), kgo.StopProducerOnDataLossDetected())
	if err != nil {
		return err
	}
	l.producers = append(l.producers, p)
	recordResult := func(record *kgo.Record, err error) {
		if err != nil {
			l.fail(fmt.Errorf("record %s of %s: %w", record.Value, p.name, err))
			return
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.offsets = append(p.offsets, record.Offset)
	}
	l.goroutines.Go(func() {
		defer close(p.stopped)
		for !l.hasStoppedLoad.Load() && notify.Sleep(l.ctx, rand.N(maxRecordInterval)) {
			connection.Produce(l.ctx, kgo.KeyStringRecord(p.name, strconv.FormatInt(p.sentCount.Add(1)-1, 10)), recordResult)
		}
	})
	return nil
}

func (p *producer) listOffsets() []int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.offsets
}
