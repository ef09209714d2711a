// Usage: kafka_go_group BROKER SETUP_DURATION RUN_DURATION
// This is segmentio/kafka-go's ExampleGeneration_Start_consumerGroupParallelReaders, with a delay before the first read.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/segmentio/kafka-go"
)

const topic = "payments"

func main() {
	brokers := []string{os.Args[1]}
	setupDuration, setupError := time.ParseDuration(os.Args[2])
	runDuration, runError := time.ParseDuration(os.Args[3])
	group, groupError := kafka.NewConsumerGroup(kafka.ConsumerGroupConfig{ID: "billing", Brokers: brokers, Topics: []string{topic}})
	if err := errors.Join(setupError, runError, groupError); err != nil {
		log.Fatal(err)
	}
	defer group.Close()
	generation, err := group.Next(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	for _, assignment := range generation.Assignments[topic] {
		partition, offset := assignment.ID, assignment.Offset
		generation.Start(func(ctx context.Context) {
			select {
			case <-time.After(setupDuration):
			case <-ctx.Done():
			}
			reader := kafka.NewReader(kafka.ReaderConfig{Brokers: brokers, Topic: topic, Partition: partition, MaxWait: 200 * time.Millisecond})
			defer reader.Close()
			if err := reader.SetOffset(offset); err != nil {
				log.Fatal(err)
			}
			for {
				message, err := reader.ReadMessage(ctx)
				if errors.Is(err, kafka.ErrGenerationEnded) {
					fmt.Println("commit", offset+1, generation.CommitOffsets(map[string]map[int]int64{topic: {partition: offset + 1}}))
					return
				} else if err != nil {
					log.Fatal(err)
				}
				fmt.Println("record", string(message.Value))
				offset = message.Offset
			}
		})
	}
	time.Sleep(runDuration)
}
