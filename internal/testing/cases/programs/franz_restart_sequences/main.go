// Usage: franz_restart_sequences BROKER TOPIC
// One franz-go client sends three records, purges TOPIC from its memory, and sends three with request IDs. It exits with 1 if a record fails.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

func sendRecords(client *kgo.Client, firstNumber int, hasRequestIDs bool) {
	var records []*kgo.Record
	for index := range 3 {
		record := &kgo.Record{Topic: os.Args[2], Value: fmt.Append(nil, firstNumber+index)}
		if hasRequestIDs {
			record.Headers = []kgo.RecordHeader{{Key: "quorlog-request-id", Value: record.Value}}
		}
		records = append(records, record)
	}
	if err := client.ProduceSync(context.Background(), records...).FirstErr(); err != nil {
		log.Fatal(err)
	}
}

func main() {
	client, err := kgo.NewClient(kgo.SeedBrokers(os.Args[1]), kgo.MetadataMinAge(100*time.Millisecond))
	if err != nil {
		log.Fatal(err)
	}
	sendRecords(client, 0, false)
	client.PurgeTopicsFromClient(os.Args[2])
	sendRecords(client, 3, true)
}
