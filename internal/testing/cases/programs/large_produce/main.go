// Command large_produce uploads records through franz-go in large requests, and prints the offset of each acknowledged record.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

func main() {
	brokers := flag.String("brokers", "", "comma-separated addresses")
	name := flag.String("name", "a", "prefix of the values")
	recordCount := flag.Int("records", 60000, "number of records")
	recordBytes := flag.Int("bytes", 1000, "size of a value")
	hasRequestIDs := flag.Bool("ids", false, "set quorlog-request-id")
	isCompressed := flag.Bool("compress", false, "use snappy")
	omitsAcks := flag.Bool("acks0", false, "use acks=0")
	flag.Parse()
	codec := kgo.NoCompression()
	if *isCompressed {
		codec = kgo.SnappyCompression()
	}
	options := []kgo.Opt{kgo.SeedBrokers(strings.Split(*brokers, ",")...), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(codec),
		kgo.MaxBufferedRecords(*recordCount), kgo.ManualFlushing(), kgo.ClientID(*name)}
	if *omitsAcks {
		options = append(options, kgo.DisableIdempotentWrite(), kgo.RequiredAcks(kgo.NoAck()))
	}
	producer, err := kgo.NewClient(options...)
	if err != nil {
		log.Fatal(err)
	}
	var mutex sync.Mutex
	output, startTime := bufio.NewWriter(os.Stdout), time.Now()
	for index := range *recordCount {
		id := fmt.Sprintf("%s/%d", *name, index)
		record := &kgo.Record{Topic: "scans", Partition: int32(index % 24), Value: []byte(id + " " + strings.Repeat(".", *recordBytes))}
		if *hasRequestIDs {
			record.Headers = []kgo.RecordHeader{{Key: "quorlog-request-id", Value: []byte(id)}}
		}
		producer.Produce(context.Background(), record, func(result *kgo.Record, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				fmt.Fprintln(output, "failed", id, err)
			} else {
				fmt.Fprintln(output, "acknowledged", id, result.Offset)
			}
		})
	}
	time.Sleep(500 * time.Millisecond)
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	err = producer.Flush(ctx)
	mutex.Lock()
	fmt.Fprintln(output, "done", time.Since(startTime), err)
	if err := output.Flush(); err != nil {
		log.Fatal(err)
	}
	if *omitsAcks {
		time.Sleep(time.Hour)
	}
}
