// Command append_then_read_later saves a cursor and appends one event through the servers in its arguments, and prints a line. It then takes an offset from
// its standard input, and prints as JSON the errors of a follower read, a tail and a cursor write at that offset.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/quorlog/quorlog/client"
)

func main() {
	ctx := context.Background()
	cluster, err := client.New(client.Config{Servers: os.Args[1:], Timeout: 8 * time.Second})
	if err != nil {
		panic(err)
	}
	if _, err := cluster.SaveCursor(ctx, "billing", 0); err != nil {
		panic(err)
	}
	if _, err := cluster.Append(ctx, "billing-started", client.Event{Data: []byte("started")}); err != nil {
		panic(err)
	}
	fmt.Println("appended")
	var offset client.Offset
	if _, err := fmt.Scan(&offset); err != nil {
		panic(err)
	}
	failures := map[string]string{}
	if _, err := cluster.SaveCursor(ctx, "billing", offset); err != nil {
		failures["cursor"] = err.Error()
	}
	if _, err := cluster.Read(ctx, client.ReadRequest{From: offset, Consistency: client.ConsistencyFollower}); err != nil {
		failures["read"] = err.Error()
	}
	for _, err := range cluster.Tail(ctx, offset) {
		if err != nil {
			failures["tail"] = err.Error()
		}
		break
	}
	_ = json.NewEncoder(os.Stdout).Encode(failures)
}
