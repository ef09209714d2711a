// Command append_after_receipt connects one client to each of two servers, prints READY and waits for a line.
// It then appends "order" through the first, and after its receipt "payment" with after="order" through the second.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/quorlog/quorlog/client"
)

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func connectClient(address string) *client.Client {
	cluster, err := client.New(client.Config{Servers: []string{address}})
	requireNoError(err)
	_, err = cluster.Append(context.Background(), "connect-"+address, client.Event{Data: []byte("data")})
	requireNoError(err)
	return cluster
}

func main() {
	first, second := connectClient(os.Args[1]), connectClient(os.Args[2])
	timeout, err := time.ParseDuration(os.Args[3])
	requireNoError(err)
	fmt.Println("READY")
	bufio.NewScanner(os.Stdin).Scan()
	startTime := time.Now()
	receipt, err := first.Append(context.Background(), "order", client.Event{Data: []byte("order")})
	requireNoError(err)
	receiptDelay := time.Since(startTime)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, err = second.AppendAfterAny(ctx, "payment", "order", client.Event{Data: []byte("payment")})
	fmt.Printf("predecessor_missing=%v; order was acknowledged at offset %d after %v; AppendAfterAny then returned: %v\n",
		errors.Is(err, client.ErrPredecessorMissing), receipt.Offset, receiptDelay.Round(time.Millisecond), err)
}
