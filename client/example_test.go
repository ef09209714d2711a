package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"

	"github.com/quorlog/quorlog/client"
	nativeapi "github.com/quorlog/quorlog/internal/api/native"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// startExampleCluster serves an empty in-memory log until ctx ends, and returns its addresses.
func startExampleCluster(ctx context.Context) []string {
	identity := new(transport.Identity)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err, identity.AdoptClusterID(event.ClusterID{1})); err != nil {
		log.Fatal(err)
	}
	server := nativeapi.NewServer(servicetest.NewLog().NewBackend(), slog.Default())
	go transport.Serve(ctx, listener, identity, transport.Handlers{transport.ChannelClient: server.ServeConn})
	return []string{listener.Addr().String()}
}

func Example() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	cluster, err := client.New(client.Config{Servers: startExampleCluster(ctx)})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()

	if _, err := cluster.Append(ctx, "depot-7/scan-1", client.Event{Data: []byte("parcel 42 arrived")}); err != nil {
		log.Fatal(err)
	}
	page, err := cluster.Read(ctx, client.ReadRequest{From: 0, Consistency: client.ConsistencyLeader})
	if err != nil {
		log.Fatal(err)
	}
	for _, record := range page.Records {
		fmt.Printf("%d %s %s\n", record.Offset, record.RequestID, record.Data)
	}
	// Output: 0 depot-7/scan-1 parcel 42 arrived
}

func ExampleClient_Append() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	cluster, err := client.New(client.Config{Servers: startExampleCluster(ctx)})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()

	for _, data := range []string{"12 EUR", "12 EUR", "13 EUR"} {
		receipt, err := cluster.Append(ctx, "payment-1", client.Event{Data: []byte(data)})
		switch {
		case errors.Is(err, client.ErrRefused):
			// An earlier call may have stored it, so a retry keeps the request ID.
			fmt.Println("not stored by this call; conflict:", errors.Is(err, client.ErrRequestIDConflict))
		case errors.Is(err, client.ErrOutcomeUnknown):
			fmt.Println("possibly stored; retry with the same request ID")
		default:
			fmt.Println("offset:", receipt.Offset, "duplicate:", receipt.Duplicate)
		}
	}
	// Output:
	// offset: 0 duplicate: false
	// offset: 0 duplicate: true
	// not stored by this call; conflict: true
}

func ExampleProducer() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	cluster, err := client.New(client.Config{Servers: startExampleCluster(ctx)})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()

	producer := cluster.NewProducer(client.ProducerConfig{})
	for i, data := range []string{"arrived", "sorted", "departed"} {
		printResult := func(receipt client.Receipt, err error) { fmt.Println(data, receipt.Offset, err) }
		if err := producer.Append(ctx, fmt.Sprint("scan-", i), printResult, client.Event{Data: []byte(data)}); err != nil {
			log.Fatal(err)
		}
	}
	if err := producer.Close(ctx); err != nil {
		log.Fatal(err)
	}
	// Output:
	// arrived 0 <nil>
	// sorted 1 <nil>
	// departed 2 <nil>
}

func ExampleClient_Tail() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	cluster, err := client.New(client.Config{Servers: startExampleCluster(ctx)})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()
	if _, err := cluster.Append(ctx, "route-1", client.Event{Data: []byte("loaded")}, client.Event{Data: []byte("delivered")}); err != nil {
		log.Fatal(err)
	}

	for record, err := range cluster.Tail(ctx, 0) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%d %s\n", record.Offset, record.Data)
		if string(record.Data) == "delivered" {
			break
		}
	}
	// Output:
	// 0 loaded
	// 1 delivered
}
