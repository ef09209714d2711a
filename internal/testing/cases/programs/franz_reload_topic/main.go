// Usage: franz_reload_topic BROKER TOPIC
// One franz-go client creates TOPIC, loads three records, waits for a line or the end of its input, deletes the topic, and does the first two steps again.
// The records have a fixed timestamp. It prints the error of a creation, and the offset or the error of each record.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func exitOnError[Result any](result Result, err error) Result {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func loadTopic(ctx context.Context, client *kgo.Client, topic string) {
	response := exitOnError(client.Request(ctx, &kmsg.CreateTopicsRequest{TimeoutMillis: 60_000, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: topic, NumPartitions: 1, ReplicationFactor: -1}}}))
	if refusal := kerr.TypedErrorForCode(response.(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode); refusal != nil {
		fmt.Println(refusal.Message)
	}
	for index := range 3 {
		record := &kgo.Record{Topic: topic, Value: fmt.Append(nil, "rate-", index), Timestamp: time.UnixMilli(1_000_000)}
		_, err := client.ProduceSync(ctx, record).First()
		if refusal := (*kerr.Error)(nil); errors.As(err, &refusal) {
			fmt.Println(string(record.Value), refusal.Message)
			continue
		}
		exitOnError(record, err)
		fmt.Println(string(record.Value), record.Offset)
	}
}

func main() {
	ctx, topic := context.Background(), os.Args[2]
	client := exitOnError(kgo.NewClient(kgo.SeedBrokers(os.Args[1]), kgo.AllowAutoTopicCreation(), kgo.UnknownTopicRetries(0), kgo.MetadataMinAge(100*time.Millisecond)))
	loadTopic(ctx, client, topic)
	_, _ = fmt.Scanln()
	exitOnError(client.Request(ctx, &kmsg.DeleteTopicsRequest{TimeoutMillis: 60_000, TopicNames: []string{topic}, Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: &topic}}}))
	client.PurgeTopicsFromClient(topic) // This restarts the sequences at 0.
	loadTopic(ctx, client, topic)
}
