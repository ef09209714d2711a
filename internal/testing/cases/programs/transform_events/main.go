// Command transform_events tails the topic "scans", and appends one event to the topic "invoices" for each scan.
// Its arguments are the servers, the expected number of scans, and "shared" or "separate" for the Clients of the tail and the appends.
// It prints the number of processed scans and any error as JSON.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/quorlog/quorlog/client"
)

func createClient() *client.Client {
	cluster, err := client.New(client.Config{Servers: strings.Split(os.Args[1], ",")})
	if err != nil {
		panic(err)
	}
	return cluster
}

func transformEvents(ctx context.Context, reader, writer *client.Client, expectedCount int) (processedCount int, err error) {
	for page, err := range reader.TailFiltered(ctx, 0, client.Filter{Topic: "scans"}) {
		if err != nil {
			return processedCount, fmt.Errorf("tail: %w", err)
		}
		for _, record := range page.Records {
			if _, err := writer.Append(ctx, fmt.Sprint("invoice/", record.Offset), client.Event{Topic: "invoices", Data: record.Data}); err != nil {
				return processedCount, fmt.Errorf("append: %w", err)
			}
			processedCount++
		}
		if processedCount >= expectedCount {
			break
		}
	}
	return processedCount, nil
}

func main() {
	expectedCount, err := strconv.Atoi(os.Args[2])
	if err != nil {
		panic(err)
	}
	reader := createClient()
	writer := reader
	if os.Args[3] == "separate" {
		writer = createClient()
	}
	ctx, cancel := context.WithTimeout(context.Background(), 40*time.Second)
	defer cancel()
	processedCount, err := transformEvents(ctx, reader, writer, expectedCount)
	result := map[string]any{"processed_count": processedCount}
	if err != nil {
		result["error"] = err.Error()
	}
	_ = json.NewEncoder(os.Stdout).Encode(result)
}
