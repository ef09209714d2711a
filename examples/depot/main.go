// Depot uploads the scans that a depot recorded during an outage, in order. It keeps no record of
// its progress: each scan has its own request ID, so a second run stores nothing twice.
//
//	go run ./examples/depot < examples/depot/backlog.jsonl
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/quorlog/quorlog/client"
)

// retryTimeout outlasts any outage.
const retryTimeout = 365 * 24 * time.Hour

type scan struct {
	ID     string `json:"id"`
	Parcel string `json:"parcel"`
	Status string `json:"status"`
}

func main() {
	servers := flag.String("servers", "127.0.0.1:7400", "native `addresses` of any members, separated by commas")
	credentials := flag.String("credentials", "", "`directory` with the files ca.pem and token, for a secure cluster")
	flag.Parse()
	config := client.Config{Servers: strings.Split(*servers, ","), Credentials: client.NewDirectoryCredentials(*credentials), Timeout: retryTimeout}
	if err := uploadBacklog(context.Background(), config, os.Stdin); err != nil {
		log.Fatalf("%v; run again with the same backlog to resume", err)
	}
}

func uploadBacklog(ctx context.Context, config client.Config, backlog io.Reader) error {
	cluster, err := client.New(config)
	if err != nil {
		return err
	}
	defer cluster.Close()

	waitForServer(ctx, cluster)
	producer := cluster.NewProducer(client.ProducerConfig{})
	newCount, duplicateCount := 0, 0
	countReceipt := func(receipt client.Receipt, err error) {
		if receipt.Duplicate {
			duplicateCount++
		} else if err == nil {
			newCount++
		}
	}
	// Close waits until each append that was sent has a result.
	err = errors.Join(sendScans(ctx, producer, backlog, countReceipt), producer.Close(ctx))
	fmt.Printf("%d new, %d already stored\n", newCount, duplicateCount)
	return err
}

// waitForServer is needed because a client that has never reached a server fails at once.
func waitForServer(ctx context.Context, cluster *client.Client) {
	for _, err := cluster.GetClusterID(ctx); errors.Is(err, client.ErrUnreachable); _, err = cluster.GetClusterID(ctx) {
		log.Printf("%v; retrying", err)
		time.Sleep(time.Second)
	}
}

func sendScans(ctx context.Context, producer *client.Producer, backlog io.Reader, callback func(client.Receipt, error)) error {
	var previousData json.RawMessage
	for decoder, scanNumber := json.NewDecoder(skipByteOrderMark(backlog)), 1; ; scanNumber++ {
		var data json.RawMessage
		var parsed scan
		err := decoder.Decode(&data)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = json.Unmarshal(data, &parsed)
		}
		if err != nil {
			return fmt.Errorf("scan %d: %w", scanNumber, err)
		}
		// encoding/json has replaced invalid text with U+FFFD, which would change the ID or the key.
		if !utf8.Valid(data) || strings.ContainsRune(parsed.ID+parsed.Parcel, utf8.RuneError) {
			return fmt.Errorf("scan %d is not valid UTF-8; convert the backlog", scanNumber)
		}
		// A Producer refuses the request ID of the preceding append.
		if bytes.Equal(data, previousData) {
			continue
		}
		previousData = data
		event := client.Event{Topic: "parcel-scans", Data: data, Key: []byte(parsed.Parcel), Headers: []client.Header{{Name: "status", Value: []byte(parsed.Status)}}}
		if err := producer.Append(ctx, parsed.ID, callback, event); err != nil {
			return err
		}
	}
}

func skipByteOrderMark(input io.Reader) io.Reader {
	reader := bufio.NewReader(input)
	if character, _, err := reader.ReadRune(); err == nil && character != '\uFEFF' {
		_ = reader.UnreadRune() // It cannot fail after ReadRune.
	}
	return reader
}
