// Command bulk_producers buffers records with request IDs in several idempotent producers, flushes all at once, and prints one result for each.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const valueBytes = 50

func main() {
	broker := flag.String("broker", "", "address of a gateway")
	producerCount := flag.Int("producers", 16, "number of producers")
	partitionCount := flag.Int("partitions", 12, "number of partitions of the topic scans")
	recordCount := flag.Int("records", 110000, "number of records of each producer")
	flag.Parse()
	var buffering, flushing sync.WaitGroup
	buffering.Add(*producerCount)
	for producerIndex := range *producerCount {
		name := fmt.Sprint("p", producerIndex)
		client, err := kgo.NewClient(kgo.SeedBrokers(*broker), kgo.ClientID(name), kgo.MaxBufferedRecords(*recordCount), kgo.RecordPartitioner(kgo.ManualPartitioner()),
			kgo.ManualFlushing(), kgo.ProduceRequestTimeout(30*time.Second), kgo.ProducerBatchCompression(kgo.NoCompression()))
		if err != nil {
			log.Fatal(err)
		}
		flushing.Go(func() {
			promise := kgo.AbortingFirstErrPromise(client)
			for index := range *recordCount {
				id := fmt.Sprint(name, "/", index)
				client.Produce(context.Background(), &kgo.Record{
					Topic: "scans", Partition: int32(index % *partitionCount), Value: []byte(id + "/" + strings.Repeat(".", valueBytes-len(id)-1)),
					Headers: []kgo.RecordHeader{{Key: "quorlog-request-id", Value: []byte(id)}},
				}, promise.Promise())
			}
			buffering.Done()
			buffering.Wait()
			if err := cmp.Or(client.Flush(context.Background()), promise.Err()); err != nil {
				fmt.Println("result", err)
			} else {
				fmt.Println("result success")
			}
		})
	}
	buffering.Wait()
	fmt.Println("state flushing")
	flushing.Wait()
}
