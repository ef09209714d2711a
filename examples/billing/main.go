// Billing prints a charge for each delivered parcel. A cursor in the cluster lets it resume where
// it stopped, on any machine.
//
//	go run ./examples/billing
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"time"

	"github.com/quorlog/quorlog/client"
)

func main() {
	servers := flag.String("servers", "127.0.0.1:7400", "native `addresses` of any members, separated by commas")
	credentials := flag.String("credentials", "", "`directory` with the files ca.pem and token, for a secure cluster")
	flag.Parse()
	config := client.Config{Servers: strings.Split(*servers, ","), Credentials: client.NewDirectoryCredentials(*credentials)}
	config.AllowUnpinnedReads = true // The only stored offset is the cursor, which a restore resets with the log.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := chargeDeliveries(ctx, config); !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func chargeDeliveries(ctx context.Context, config client.Config) error {
	cluster, err := client.New(config)
	if err != nil {
		return err
	}
	defer cluster.Close()

	cursor, err := cluster.GetCursor(ctx, "billing")
	if errors.Is(err, client.ErrNotFound) {
		// The first run begins at the start of the log, which is 0 only until a trim.
		cursor.NextOffset, _, err = cluster.FindOffset(ctx, time.Unix(0, 0))
	}
	if err != nil {
		return err
	}
	deliveries := client.Filter{Topic: "parcel-scans", Headers: []client.Header{{Name: "status", Value: []byte("delivered")}}}
	for page, err := range cluster.TailFiltered(ctx, cursor.NextOffset, deliveries) {
		if err != nil {
			return err
		}
		// A crash before the save repeats this page, so a real charge needs an idempotency key.
		// The offset is none: a restore gives the offsets of lost events to others.
		for _, record := range page.Records {
			fmt.Printf("charge %s (idempotency key %s/%s)\n", record.Key, record.RequestID, record.Key)
		}
		// The save outlives an interrupt, and fails if a second instance has moved the cursor.
		if cursor, err = cluster.AdvanceCursor(context.WithoutCancel(ctx), cursor, page.NextOffset); err != nil {
			return err
		}
	}
	return ctx.Err()
}
