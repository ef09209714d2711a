package kafkaload

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/notify"
)

const (
	// maxRecordInterval is near the commit latency, so that a producer has several batches in flight.
	maxRecordInterval = 2 * time.Millisecond
	keysPerProducer   = 4
	// resendPeriod is how many records with request IDs a producer sends for each that it sends again.
	resendPeriod = 20
)

var codecs = []kgo.CompressionCodec{kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()}

// series is the records of one key, whose values count from 0.
type series struct {
	key, topic    string
	hasRequestIDs bool
	sentCount     atomic.Int64

	mutex            sync.Mutex
	acknowledgements []acknowledgement
}

// acknowledgement may have a negative offset only for a record with a request ID.
type acknowledgement struct {
	offset    int64
	partition int32
}

// startProducer alternates between the topics, and gives every third producer request IDs.
func (l *Load) startProducer(index int) error {
	name := fmt.Sprint("kafka-producer-", index)
	connection, err := l.addClient(name, kgo.ProducerBatchCompression(codecs[index%len(codecs)]),
		kgo.ProducerLinger(0), kgo.ProduceRequestTimeout(requestTimeout), kgo.StopProducerOnDataLossDetected())
	if err != nil {
		return err
	}
	var own []*series
	for keyIndex := range keysPerProducer {
		own = append(own, &series{key: fmt.Sprint(name, "-key-", keyIndex), topic: topics[index%len(topics)], hasRequestIDs: index%3 == 0})
	}
	l.series = append(l.series, own...)
	stopped := make(chan struct{})
	l.stoppedProducers = append(l.stoppedProducers, stopped)
	l.goroutines.Go(func() {
		defer close(stopped)
		for !l.hasStoppedLoad.Load() && notify.Sleep(l.ctx, rand.N(maxRecordInterval)) {
			current := own[rand.N(len(own))]
			number := current.sentCount.Add(1) - 1
			if l.sendRecord(connection, current, number, current.addAcknowledgement); current.hasRequestIDs && number%resendPeriod == 0 {
				l.sendRecord(connection, current, rand.N(number+1), func(*kgo.Record) {})
			}
		}
	})
	return nil
}

func (l *Load) sendRecord(connection *kgo.Client, current *series, number int64, acknowledge func(*kgo.Record)) {
	record := &kgo.Record{Topic: current.topic, Key: []byte(current.key), Value: strconv.AppendInt(nil, number, 10)}
	if current.hasRequestIDs {
		record.Headers = []kgo.RecordHeader{{Key: kafkarecord.RequestIDHeader, Value: fmt.Appendf(nil, "%s/%d/%d", current.key, l.startOffset, number)}}
	}
	connection.Produce(l.ctx, record, func(record *kgo.Record, err error) {
		if err != nil {
			l.fail(fmt.Errorf("record %d of %s: %w", number, current.key, err))
		} else {
			acknowledge(record)
		}
	})
}

func (s *series) addAcknowledgement(record *kgo.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.acknowledgements = append(s.acknowledgements, acknowledgement{record.Offset, record.Partition})
}

func (s *series) listAcknowledgements() []acknowledgement {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.acknowledgements
}
