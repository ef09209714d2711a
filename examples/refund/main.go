// Refund pays back each parcel that a depot reports as lost, exactly once: also if it is killed at any
// moment, if a second instance starts, or if another application refunds the same payment meanwhile.
//
//	quorlog topics create payments --versioned
//	quorlog append --topic payments --key DE-1001 --expected-version 0 paid
//	quorlog append --topic claims --key DE-1001 lost
//	go run ./examples/refund
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/client"
)

// workerName names both the writer and its cursor.
const workerName = "refund"

func main() {
	servers := flag.String("servers", "127.0.0.1:7400", "native `addresses` of any members, separated by commas")
	credentials := flag.String("credentials", "", "`directory` with the files ca.pem and token, for a secure cluster")
	flag.Parse()
	config := client.Config{Servers: strings.Split(*servers, ","), Credentials: client.NewDirectoryCredentials(*credentials)}
	config.AllowUnpinnedReads = true // The only stored offset is the cursor, which a restore resets with the log.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := processClaims(ctx, config); errors.Is(err, client.ErrFenced) {
		fmt.Println("a newer instance has taken over")
	} else if ctx.Err() == nil {
		log.Fatal(err)
	}
}

func processClaims(ctx context.Context, config client.Config) error {
	cluster, err := client.New(config)
	if err != nil {
		return err
	}
	defer cluster.Close()

	// The epoch comes first. After it, no earlier instance can move the cursor any more.
	fence, err := cluster.StartWriter(ctx, workerName)
	if err != nil {
		return err
	}
	cursor, err := cluster.GetCursor(ctx, workerName)
	if errors.Is(err, client.ErrNotFound) {
		// The first run begins at the start of the log, which is 0 only until a trim.
		if cursor.NextOffset, _, err = cluster.FindOffset(ctx, time.Unix(0, 0)); err != nil {
			return err
		}
		if cursor, err = cluster.AdvanceCursor(ctx, cursor, cursor.NextOffset); errors.Is(err, client.ErrVersionConflict) {
			cursor, err = cluster.GetCursor(ctx, workerName) // Another instance has just created it.
		}
	}
	for err == nil {
		nextOffset, conflict := followClaims(ctx, cluster, fence, cursor.NextOffset)
		if !errors.Is(conflict, client.ErrVersionConflict) {
			return conflict
		}
		// skipEvents is not fenced, so an earlier instance may have advanced the cursor.
		if cursor, err = cluster.GetCursor(ctx, workerName); err == nil && cursor.NextOffset <= nextOffset {
			return conflict
		} else if err == nil {
			err = checkFence(ctx, cluster, fence)
		}
	}
	return err
}

func checkFence(ctx context.Context, cluster *client.Client, fence client.Fence) error {
	writers, err := cluster.ListWriters(ctx)
	if err == nil && !slices.ContainsFunc(writers, func(writer client.Writer) bool { return writer.Fence == fence }) {
		return client.ErrFenced
	}
	return err
}

// followClaims runs until an error, and also returns the offset at which it has left the cursor.
func followClaims(ctx context.Context, cluster *client.Client, fence client.Fence, nextOffset client.Offset) (client.Offset, error) {
	for page, err := range cluster.TailFiltered(ctx, nextOffset, client.Filter{Topic: "claims"}) {
		if err == nil && len(page.Records) == 0 && page.NextOffset > nextOffset {
			nextOffset, err = skipEvents(ctx, cluster, nextOffset, page.NextOffset)
		}
		if err != nil {
			return nextOffset, err
		}
		for _, claim := range page.Records {
			move := client.CursorMove{Name: workerName, From: nextOffset, To: claim.Offset + 1}
			if err := decideClaim(ctx, cluster, claim, client.Conditions{Fence: fence, Cursor: move}); err != nil {
				return nextOffset, err
			}
			nextOffset = move.To
		}
	}
	return nextOffset, ctx.Err()
}

// skipEvents moves the cursor across a range without claims, where it would stop every trim. It returns the cursor's offset.
func skipEvents(ctx context.Context, cluster *client.Client, from, end client.Offset) (client.Offset, error) {
	cursor, err := cluster.GetCursor(ctx, workerName)
	if err == nil && cursor.NextOffset != from {
		return from, fmt.Errorf("%w: the cursor is at offset %d, expected %d", client.ErrVersionConflict, cursor.NextOffset, from)
	} else if err == nil {
		_, err = cluster.AdvanceCursor(ctx, cursor, end)
	}
	if err != nil {
		log.Print("cannot save the cursor, which the next page repeats: ", err)
		return from, nil
	}
	return end, nil
}

// decideClaim stores the decision, any refund and the cursor's move in one commit.
func decideClaim(ctx context.Context, cluster *client.Client, claim client.Record, conditions client.Conditions) error {
	// With the epoch in it, a replaced instance gets ErrFenced, and not the receipt of its successor's decision.
	requestID := fmt.Sprint(workerName, "/", conditions.Fence.Epoch, "/", claim.Offset)
	var conflict error
	for conflictVersion := uint64(0); ; {
		payment, err := client.Record{}, client.ErrNotFound
		if len(claim.Key) > 0 { // A claim without a key is rejected.
			payment, err = cluster.ReadLast(ctx, "payments", claim.Key)
		}
		isTrimmed := errors.Is(err, client.ErrTrimmed)
		if err != nil && !isTrimmed && !errors.Is(err, client.ErrNotFound) {
			return err
		} else if conflict != nil && payment.Version == conflictVersion {
			return conflict // The payment has not changed, so somebody has moved the cursor.
		}
		events := []client.Event{{Topic: "claim-decisions", Key: claim.Key, Data: []byte("rejected")}}
		if isTrimmed {
			events[0].Data = []byte("escalated") // The log no longer shows whether the parcel was paid or refunded.
		} else if string(payment.Data) == "paid" {
			events[0].Data = []byte("accepted")
			events = append(events, client.Event{Topic: "payments", Key: claim.Key, Version: payment.Version + 1, Data: []byte("refunded")})
		}
		for err = client.ErrOutcomeUnknown; errors.Is(err, client.ErrOutcomeUnknown) && ctx.Err() == nil; {
			_, err = cluster.AppendIf(ctx, requestID, conditions, events...)
		}
		if !errors.Is(err, client.ErrVersionConflict) {
			if err == nil {
				fmt.Printf("%s the claim for %s\n", events[0].Data, claim.Key)
			}
			return err
		}
		conflict, conflictVersion = err, payment.Version
	}
}
