// Usage: sarama_request_ids BROKER RECORD_COUNT RETRY_BACKOFF
// It sends compressed records with request IDs to the topic "payments", through an idempotent producer with sarama's default of three retries.
package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/IBM/sarama"
)

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	recordCount, err := strconv.Atoi(os.Args[2])
	requireNoError(err)
	config := sarama.NewConfig()
	config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
	config.Producer.Return.Successes, config.Producer.Compression = true, sarama.CompressionGZIP
	config.Producer.Retry.Backoff, err = time.ParseDuration(os.Args[3])
	requireNoError(err)
	producer, err := sarama.NewSyncProducer([]string{os.Args[1]}, config)
	requireNoError(err)
	var messages []*sarama.ProducerMessage
	for index := range recordCount {
		requestID := fmt.Sprint("payment-", index)
		messages = append(messages, &sarama.ProducerMessage{
			Topic: "payments", Key: sarama.StringEncoder(requestID), Value: sarama.StringEncoder(requestID + " " + strings.Repeat(rand.Text(), 8)),
			Headers: []sarama.RecordHeader{{Key: []byte("quorlog-request-id"), Value: []byte(requestID)}},
		})
	}
	err = producer.SendMessages(messages)
	if failures, isList := errors.AsType[sarama.ProducerErrors](err); isList {
		log.Fatalf("%v The first error is: %v", err, failures[0].Err)
	}
	requireNoError(err)
}
