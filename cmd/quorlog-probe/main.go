// Command quorlog-probe samples a host each second from START to END, and polls its follower.
//
//	quorlog-probe START END [ADDRESS CREDENTIALS]
package main

import (
	"context"
	"encoding/json"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/quorlog/quorlog/client"
)

func main() {
	start, _ := strconv.ParseInt(os.Args[1], 10, 64)
	end, _ := strconv.ParseInt(os.Args[2], 10, 64)
	// ages counts the polls of each second by the age in milliseconds of the newest event.
	ages, isDone := map[int64]map[int64]int{}, make(chan bool)
	go func() {
		defer close(isDone)
		if len(os.Args) < 5 {
			return
		}
		time.Sleep(time.Until(time.Unix(start-2, 0)))
		ctx, cancel := context.WithDeadline(context.Background(), time.Unix(end, 0))
		defer cancel()
		reader, err := client.New(client.Config{Servers: os.Args[3:4], DisableDiscovery: true, Credentials: client.NewDirectoryCredentials(os.Args[4])})
		if err != nil {
			panic(err)
		}
		for next := client.Offset(0); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			page, err := reader.Read(ctx, client.ReadRequest{From: next, Limit: 1})
			now := time.Now().UnixNano()
			if err != nil || page.EndOffset == 0 {
				continue
			}
			next = page.EndOffset - 1
			if page, err = reader.Read(ctx, client.ReadRequest{From: next, Limit: 1}); err == nil {
				if ages[now/1e9] == nil {
					ages[now/1e9] = map[int64]int{}
				}
				if timestamp := int64(page.Records[0].Timestamp); timestamp > start*1e9-1e8 {
					ages[now/1e9][(now-timestamp)/1e6]++
				}
			}
		}
	}()
	samples := map[int64][2][]string{}
	for second := start; second <= end; second++ {
		time.Sleep(time.Until(time.Unix(second, 0)))
		samples[second] = [2][]string{readFields("/proc/stat", "cpu "), readFields("/proc/net/dev", os.Getenv("INTERFACE")+":")}
	}
	<-isDone
	_ = json.NewEncoder(os.Stdout).Encode(map[string]any{"samples": samples, "ages": ages})
}

func readFields(path, prefix string) []string {
	content, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut(string(content), prefix)
	line, _, _ := strings.Cut(rest, "\n")
	return strings.Fields(line)
}
