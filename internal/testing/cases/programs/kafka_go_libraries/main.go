// Usage: kafka_go_libraries BROKERS TOPIC NAME...
// Each NAME is LIBRARY-producer, or LIBRARY-NUMBER for a consumer of the group LIBRARY. The libraries are franz, sarama and segmentio.
// Producers run until the file "stop" exists. The output has the lines of programs/java_clients.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/IBM/sarama"
	segmentio "github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	sendInterval   = 20 * time.Millisecond
	sessionTimeout = 10 * time.Second
	keyCount       = 3
)

type client struct {
	brokers            []string
	topic, name, group string
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// generateRecords returns the number of calls of send.
func (c client) generateRecords(send func(key, value string)) (sequence int) {
	for ; ; sequence++ {
		if _, err := os.Stat("stop"); err == nil {
			return sequence
		}
		key := fmt.Sprint(c.name, "/", sequence%keyCount)
		send(key, fmt.Sprint(key, "/", sequence))
		time.Sleep(sendInterval)
	}
}

func (c client) produceWithFranz() {
	producer, err := kgo.NewClient(kgo.SeedBrokers(c.brokers...), kgo.ClientID(c.name), kgo.DefaultProduceTopic(c.topic))
	requireNoError(err)
	count := c.generateRecords(func(key, value string) {
		producer.Produce(context.Background(), kgo.KeyStringRecord(key, value), func(record *kgo.Record, err error) {
			if err != nil {
				fmt.Println("failed", c.name, value, err)
			} else {
				fmt.Println("acknowledged", c.name, value, record.Offset)
			}
		})
	})
	requireNoError(producer.Flush(context.Background()))
	fmt.Println("finished", c.name, count)
}

func (c client) consumeWithFranz() {
	printAssignment := func(context.Context, *kgo.Client, map[string][]int32) { fmt.Println("assigned", c.name) }
	consumer, err := kgo.NewClient(kgo.SeedBrokers(c.brokers...), kgo.ClientID(c.name), kgo.ConsumerGroup(c.group), kgo.ConsumeTopics(c.topic),
		kgo.SessionTimeout(sessionTimeout), kgo.OnPartitionsAssigned(printAssignment))
	requireNoError(err)
	for {
		consumer.PollFetches(context.Background()).EachRecord(func(record *kgo.Record) {
			fmt.Println("record", c.name, string(record.Value), record.Offset)
		})
	}
}

func (c client) Setup(sarama.ConsumerGroupSession) error {
	_, err := fmt.Println("assigned", c.name)
	return err
}

func (client) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (c client) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		fmt.Println("record", c.name, string(message.Value), message.Offset)
		session.MarkMessage(message, "")
	}
	return nil
}

func (c client) consumeWithSarama() {
	config := sarama.NewConfig()
	config.ClientID, config.Consumer.Offsets.Initial = c.name, sarama.OffsetOldest
	group, err := sarama.NewConsumerGroup(c.brokers, c.group, config)
	requireNoError(err)
	for {
		if err := group.Consume(context.Background(), []string{c.topic}, c); err != nil {
			fmt.Println("error", c.name, err)
			time.Sleep(time.Second)
		}
	}
}

func (c client) consumeWithSegmentio() {
	reader := segmentio.NewReader(segmentio.ReaderConfig{
		Brokers: c.brokers, Topic: c.topic, GroupID: c.group, Dialer: &segmentio.Dialer{ClientID: c.name, Timeout: sessionTimeout},
		CommitInterval: time.Second, SessionTimeout: sessionTimeout,
		Logger: segmentio.LoggerFunc(func(format string, _ ...any) {
			if strings.HasPrefix(format, "subscribed to") {
				fmt.Println("assigned", c.name)
			}
		}),
	})
	for {
		if message, err := reader.ReadMessage(context.Background()); err != nil {
			fmt.Println("error", c.name, err)
			time.Sleep(time.Second)
		} else {
			fmt.Println("record", c.name, string(message.Value), message.Offset)
		}
	}
}

func main() {
	for _, name := range os.Args[3:] {
		library, _, _ := strings.Cut(name, "-")
		current := client{strings.Split(os.Args[1], ","), os.Args[2], name, library}
		switch {
		case name == "franz-producer":
			go current.produceWithFranz()
		case library == "franz":
			go current.consumeWithFranz()
		case library == "sarama":
			go current.consumeWithSarama()
		case library == "segmentio":
			go current.consumeWithSegmentio()
		default:
			log.Fatalf("unknown client %q", name)
		}
	}
	select {}
}
