// Command mixed_deadlines shares one default Client between a backlog upload with the default timeout and live appends with a short deadline.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/problem"
)

func main() {
	servers := flag.String("servers", "", "comma-separated addresses")
	workerCount := flag.Int("workers", 5000, "goroutines of the backlog upload")
	liveCount := flag.Int("live-count", 100, "number of live appends")
	liveTimeout := flag.Duration("live-timeout", time.Second, "deadline of each live append")
	flag.Parse()
	appender, err := client.New(client.Config{Servers: strings.Split(*servers, ",")})
	if err != nil {
		log.Fatal(err)
	}
	scan := client.Event{Data: []byte(strings.Repeat("x", 200))}
	var backlogCount, backlogFailureCount, backlogNanoseconds atomic.Int64
	for worker := range *workerCount {
		go func() {
			time.Sleep(time.Duration(worker) * time.Second / time.Duration(*workerCount))
			for index := 0; ; index++ {
				startTime := time.Now()
				if _, err := appender.Append(context.Background(), fmt.Sprintf("backlog-%d/%d", worker, index), scan); err != nil {
					backlogFailureCount.Add(1)
				} else {
					backlogCount.Add(1)
					backlogNanoseconds.Add(int64(time.Since(startTime)))
				}
			}
		}()
	}
	time.Sleep(3 * time.Second)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	var latencies []time.Duration
	clientRefusalCount, lastError := 0, ""
	for index := range *liveCount {
		time.Sleep(20 * time.Millisecond)
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), *liveTimeout)
			defer cancel()
			startTime := time.Now()
			_, err := appender.Append(ctx, fmt.Sprintf("live/%d", index), scan)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				lastError = err.Error()
				// A refusal without a server's answer comes from the client's own queue.
				if _, isAnswer := errors.AsType[*problem.Error](err); errors.Is(err, client.ErrRefused) && !isAnswer && !errors.Is(err, client.ErrUnreachable) {
					clientRefusalCount++
				}
			} else {
				latencies = append(latencies, time.Since(startTime))
			}
		})
	}
	calls.Wait()
	slices.Sort(latencies)
	medianMilliseconds := int64(0)
	if len(latencies) > 0 {
		medianMilliseconds = latencies[len(latencies)/2].Milliseconds()
	}
	err = json.NewEncoder(os.Stdout).Encode(map[string]any{"live_count": *liveCount, "live_failure_count": *liveCount - len(latencies), "live_median_ms": medianMilliseconds,
		"client_refusal_count": clientRefusalCount, "backlog_count": backlogCount.Load(), "backlog_failure_count": backlogFailureCount.Load(),
		"backlog_mean_ms": backlogNanoseconds.Load() / max(backlogCount.Load(), 1) / 1e6, "last_error": lastError})
	if err != nil {
		log.Fatal(err)
	}
}
