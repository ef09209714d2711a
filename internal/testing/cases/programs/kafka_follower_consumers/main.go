// Usage: kafka_follower_consumers BROKER TOPIC
// It consumes partition 0 with franz-go and with sarama, and prints "record LIBRARY VALUE" for each record.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kgo"
)

func consumeWithSarama(broker, topic string) {
	consumer, err := sarama.NewConsumer([]string{broker}, sarama.NewConfig())
	if err != nil {
		log.Fatal(err)
	}
	partition, err := consumer.ConsumePartition(topic, 0, sarama.OffsetOldest)
	if err != nil {
		log.Fatal(err)
	}
	for message := range partition.Messages() {
		fmt.Println("record sarama", string(message.Value))
	}
}

func main() {
	go consumeWithSarama(os.Args[1], os.Args[2])
	client, err := kgo.NewClient(kgo.SeedBrokers(os.Args[1]), kgo.ConsumeTopics(os.Args[2]))
	if err != nil {
		log.Fatal(err)
	}
	for {
		client.PollFetches(context.Background()).EachRecord(func(record *kgo.Record) { fmt.Println("record franz-go", string(record.Value)) })
	}
}
