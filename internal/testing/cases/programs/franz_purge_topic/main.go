// Usage: franz_purge_topic SOFTWARE_NAME BROKER TOPIC VALUE...
// One idempotent franz-go client sends each VALUE, waits for its result, and prints its offset. The VALUE "purge" calls PurgeTopicsFromProducing instead.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

func main() {
	client, err := kgo.NewClient(kgo.SoftwareNameAndVersion(os.Args[1], "1.0"), kgo.SeedBrokers(os.Args[2]), kgo.MetadataMinAge(100*time.Millisecond))
	if err != nil {
		log.Fatal(err)
	}
	for _, value := range os.Args[4:] {
		if value == "purge" {
			client.PurgeTopicsFromProducing(os.Args[3])
			continue
		}
		time.Sleep(10 * time.Millisecond) // Each record gets another timestamp.
		record := &kgo.Record{Topic: os.Args[3], Key: []byte("door-7"), Value: []byte(value)}
		if err := client.ProduceSync(context.Background(), record).FirstErr(); err != nil {
			log.Fatal(err)
		}
		fmt.Println(record.Offset)
	}
}
