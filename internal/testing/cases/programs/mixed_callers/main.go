// Command mixed_callers runs groups of callers at fixed rates, and prints one JSON line with each group's results.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorlog/quorlog/client"
)

type group struct {
	Name, Client                                     string
	Rate, StartSeconds, Seconds, TimeoutMs, CancelMs float64
	Size                                             int
	FailFast, MissingPredecessor, Background         bool
	mutex                                            sync.Mutex
	latencies                                        []float64
	receipts                                         map[string]client.Offset
	errorCounts                                      map[string]int
	failedBySecond, maxLatencyBySecond               map[int]int
}

func toDuration(milliseconds float64) time.Duration { return time.Duration(milliseconds * 1e6) }

func (g *group) appendEvent(appender *client.Client, index, second int) {
	ctx, cancel := context.Background(), func() {}
	if g.CancelMs > 0 {
		ctx, cancel = context.WithCancel(ctx)
		time.AfterFunc(toDuration(g.CancelMs), cancel)
	} else if !g.Background {
		ctx, cancel = context.WithTimeout(ctx, toDuration(g.TimeoutMs))
	}
	defer cancel()
	requestID, after := fmt.Sprintf("%s-%d", g.Name, index), ""
	if g.MissingPredecessor {
		after = "missing"
	}
	startTime := time.Now()
	receipt, err := appender.AppendAfterAny(ctx, requestID, after, client.Event{Data: []byte(requestID + strings.Repeat("x", g.Size))})
	latency := time.Since(startTime)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.maxLatencyBySecond[second] = max(g.maxLatencyBySecond[second], int(latency.Milliseconds()))
	if err == nil {
		g.latencies, g.receipts[requestID] = append(g.latencies, float64(latency.Milliseconds())), receipt.Offset
		return
	}
	kind := "unknown"
	if errors.Is(err, client.ErrRefused) {
		kind = "refused"
	}
	if errors.Is(err, client.ErrOverloaded) {
		kind += " overloaded"
	}
	g.errorCounts[kind]++
	g.failedBySecond[second]++
}

func main() {
	var groups []*group
	if err := json.Unmarshal([]byte(os.Args[2]), &groups); err != nil {
		log.Fatal(err)
	}
	clients := map[string]*client.Client{}
	for _, g := range groups {
		if clients[g.Client] == nil {
			appender, err := client.New(client.Config{Servers: strings.Split(os.Args[1], ","), FailFast: g.FailFast, DisableDiscovery: true})
			if err != nil {
				log.Fatal(err)
			}
			if _, err := appender.Append(context.Background(), "first", client.Event{Data: []byte("first")}); err != nil {
				log.Fatal(err)
			}
			clients[g.Client] = appender
		}
	}
	fmt.Println("started")
	var calls sync.WaitGroup
	startTime := time.Now()
	for _, g := range groups {
		g.receipts, g.errorCounts, g.failedBySecond, g.maxLatencyBySecond = map[string]client.Offset{}, map[string]int{}, map[int]int{}, map[int]int{}
		calls.Go(func() {
			for index := range int(g.Rate * g.Seconds) {
				offset := g.StartSeconds + float64(index)/g.Rate
				time.Sleep(time.Until(startTime.Add(toDuration(offset * 1000))))
				calls.Go(func() { g.appendEvent(clients[g.Client], index, int(offset)) })
			}
		})
	}
	calls.Wait()
	results := map[string]any{}
	for _, g := range groups {
		slices.Sort(g.latencies)
		result := map[string]any{"acknowledged": len(g.latencies), "errors": g.errorCounts}
		var failed, latencies []int
		for second := range int(g.StartSeconds + g.Seconds + .99) {
			failed, latencies = append(failed, g.failedBySecond[second]), append(latencies, g.maxLatencyBySecond[second])
		}
		result["failed_by_second"], result["max_ms_by_second"] = failed, latencies
		results[g.Name] = result
	}
	if err := json.NewEncoder(os.Stdout).Encode(results); err != nil {
		log.Fatal(err)
	}
}
