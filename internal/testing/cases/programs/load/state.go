package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/client"
)

type cursorOperation struct {
	name, source, outcome, code string
	isWrite                     bool
	value, version, condition   int64 // condition is -1 for an unconditional write.
	start, end                  time.Duration
}

var cursorOperations []cursorOperation
var cursorValues [3]atomic.Int64

func runCursorClient(cluster *client.Client) {
	var versions [3]int64
	for waitForTurn(40 * time.Millisecond) {
		index := rand.IntN(3)
		operation := cursorOperation{name: fmt.Sprint("cursor-", index), isWrite: drawChance(0.5), condition: pickOne(-1, versions[index]), start: getElapsed(), outcome: "unknown"}
		if operation.isWrite {
			if cursorValues[index].Load()+50 >= knownEnd.Load() {
				continue
			}
			operation.value = cursorValues[index].Add(1)
		}
		var cursor client.Cursor
		if drawChance(0.5) {
			ctx, cancel := context.WithTimeout(context.Background(), pickTimeout())
			var err error
			if !operation.isWrite {
				cursor, err = cluster.GetCursor(ctx, operation.name)
			} else if operation.condition < 0 {
				cursor, err = cluster.SaveCursor(ctx, operation.name, client.Offset(operation.value))
			} else {
				_ = json.Unmarshal(fmt.Appendf(nil, `{"name":%q,"version":%d}`, operation.name, operation.condition), &cursor)
				cursor, err = cluster.AdvanceCursor(ctx, cursor, client.Offset(operation.value))
			}
			cancel()
			operation.source, operation.code = "go", classifyError("cursor", err)
			if errors.Is(err, client.ErrRefused) {
				operation.outcome = "refused"
			}
		} else {
			target, path, method, body := pickMember("gvf"), "/v1/cursors/"+operation.name, "GET", []byte(nil)
			if operation.isWrite {
				method, body = "PUT", fmt.Appendf(nil, `{"next_offset":%d}`, operation.value)
				if operation.condition >= 0 {
					path += fmt.Sprint("?if_version=", operation.condition)
				} else {
					path += "?if_version=any"
				}
			}
			reply := sendRequest(target, pickTimeout(), method, path, body)
			_ = json.Unmarshal(reply.body, &cursor)
			operation.source, operation.code = target.Name, reply.code
			if reply.status >= 400 && reply.status != 504 {
				operation.outcome = "refused"
			}
		}
		operation.end = getElapsed()
		addCount(fmt.Sprint("cursor write=", operation.isWrite, " ", operation.code), 1)
		if operation.code == "ok" || operation.code == "not_found" {
			if operation.isWrite && int64(cursor.NextOffset) != operation.value {
				reportViolation("write returns another value", "%+v: %+v", operation, cursor)
			}
			operation.outcome, operation.value, operation.version = "ok", int64(cursor.NextOffset), int64(cursor.Version)
			versions[index] = operation.version
		}
		recordMutex.Lock()
		cursorOperations = append(cursorOperations, operation)
		recordMutex.Unlock()
	}
}

func checkCursors() {
	for index := range cursorValues {
		name := fmt.Sprint("cursor-", index)
		writes, valueOfVersion, versionOfValue := map[int64]cursorOperation{}, map[int64]int64{}, map[int64]int64{}
		var completed []cursorOperation
		for _, operation := range cursorOperations {
			if operation.name != name {
				continue
			}
			if operation.isWrite {
				writes[operation.value] = operation
			}
			if operation.outcome == "ok" {
				completed = append(completed, operation)
				if value, isKnown := valueOfVersion[operation.version]; isKnown && value != operation.value {
					reportViolation("two values for a version", "%+v and %d", operation, value)
				}
				if version, isKnown := versionOfValue[operation.value]; isKnown && version != operation.version {
					reportViolation("write took effect twice", "%+v and version %d; the write: %+v", operation, version, writes[operation.value])
				}
				valueOfVersion[operation.version], versionOfValue[operation.value] = operation.value, operation.version
			}
		}
		for _, later := range completed {
			for _, earlier := range completed {
				if earlier.end < later.start && (later.version < earlier.version || later.isWrite && later.version == earlier.version) {
					reportViolation("cursor is not linearizable", "%+v, then %+v", earlier, later)
					break
				}
			}
		}
		var versions []int64
		for version := range valueOfVersion {
			versions = append(versions, version)
		}
		sort.Slice(versions, func(i, j int) bool { return versions[i] < versions[j] })
		for position, version := range versions {
			if version == 0 {
				continue
			}
			write := writes[valueOfVersion[version]]
			if write.outcome != "ok" && write.outcome != "unknown" {
				reportViolation("refused cursor write took effect", "%+v has version %d", write, version)
			}
			if position > 0 && write.condition >= 0 && write.condition != versions[position-1] {
				reportViolation("condition ignored", "%+v has version %d after %d", write, version, versions[position-1])
			}
			if write.outcome == "unknown" && write.code != "transport" {
				for _, previous := range versions[:position] {
					if other := writes[valueOfVersion[previous]]; previous != 0 && other.start > write.end {
						reportViolation("unknown write overwrote a later one", "%+v (version %d) over %+v", write, version, other)
						break
					}
				}
			}
		}
	}
}

var topicMutex sync.Mutex
var observedTopics = map[string]client.Topic{}

func observeTopic(topic client.Topic) {
	topicMutex.Lock()
	defer topicMutex.Unlock()
	if first, isKnown := observedTopics[topic.Name]; isKnown && first != topic {
		reportViolation("topic changed", "%+v, then %+v", first, topic)
	}
	observedTopics[topic.Name] = topic
}

func createFixedTopics() {
	cluster := newClient("v", client.Config{})
	defer cluster.Close()
	for name, count := range topicCounts {
		topic, err := cluster.CreateTopic(context.Background(), name, count)
		if err != nil {
			panic(err)
		}
		observeTopic(topic)
	}
}

func runTopicClient(cluster *client.Client) {
	for number := 0; number < 900 && waitForTurn(300*time.Millisecond); number++ {
		name := fmt.Sprint("topic-", number)
		var group sync.WaitGroup
		var isCreated atomic.Bool
		startAll(&group, 3, func(index int) {
			time.Sleep(time.Duration(rand.IntN(3000)) * time.Microsecond)
			var topic client.Topic
			if index == 0 {
				if appendAny(cluster, name+" 1", 0, "").outcome != "acknowledged" {
					return
				}
			} else {
				reply := sendRequest(pickMember("gvf"), pickTimeout(), "PUT", "/v1/topics/"+name, fmt.Appendf(nil, `{"partition_count":%d}`, index))
				addCount(fmt.Sprint("topic ", reply.status), 1)
				if reply.status == 201 && isCreated.Swap(true) {
					reportViolation("created twice", "%s", name)
				}
				if reply.status == 200 || reply.status == 201 {
					_ = json.Unmarshal(reply.body, &topic)
					if observeTopic(topic); topic.PartitionCount != index {
						reportViolation("other count", "%+v", topic)
					}
				} else if reply.status != 412 {
					return
				}
			}
			target := pickMember("gvf")
			if reply := sendRequest(target, pickTimeout(), "GET", "/v1/topics/"+name, nil); reply.status == 404 {
				reportViolation("topic is missing", "%s on %s, step %d", name, target.Name, index)
			} else if reply.status == 200 {
				_ = json.Unmarshal(reply.body, &topic)
				observeTopic(topic)
			}
		})
		group.Wait()
	}
}

func runTokenCommand(arguments ...string) (string, error) {
	var servers []string
	for range 4 {
		servers = append(servers, pickMember("gv").IP+":7400")
	}
	output, err := exec.Command(os.Getenv("QUORLOG"), append(append([]string{"token"}, arguments...), "--servers", strings.Join(servers, ","), "--credentials", *credentialsDirectory)...).Output()
	return strings.TrimSpace(string(output)), err
}

func runTokenClient(index int) {
	for number := 0; sleepFor(writerContext, 300*time.Millisecond); number++ {
		name := fmt.Sprintf("token-%d-%d", index, number)
		token, err := runTokenCommand("create", "--name", name, "--scope", "append,read")
		if err != nil {
			addCount("token create failed", 1)
			continue
		}
		var revokedTime atomic.Int64 // When the command returned, in Unix nanoseconds.
		var isRevoking atomic.Bool
		ctx, cancel := context.WithCancel(context.Background())
		var group sync.WaitGroup
		startAll(&group, 6, func(int) {
			for sleepFor(ctx, 40*time.Millisecond) {
				isRevoked := revokedTime.Load() != 0
				result := appendHTTP(pickMember("gv"), token, createID("s"), 0)
				if isRevoked && (result.outcome == "acknowledged" || result.code == "outcome_unknown") {
					reportViolation("append with a revoked token", "%+v", *result)
				} else if result.code == "unauthenticated" && !isRevoking.Load() {
					reportViolation("valid token refused", "%s: %+v", name, *result)
				}
			}
		})
		startAll(&group, 4, func(int) {
			for sleepFor(ctx, 100*time.Millisecond) {
				target := pickMember("gvf")
				reply, err := openRequest(ctx, target, token, "GET", fmt.Sprint("/v1/tail?key=hot-1&from=", knownEnd.Load()), nil)
				if err != nil {
					continue
				}
				input := bufio.NewScanner(reply.Body)
				for input.Buffer(nil, 4<<20); input.Scan(); {
					var event jsonEvent
					if data, isData := strings.CutPrefix(input.Text(), "data: "); isData && json.Unmarshal([]byte(data), &event) == nil && event.RequestID != "" {
						if revoked := revokedTime.Load(); revoked != 0 && event.Timestamp.UnixNano() > revoked {
							reportViolation("read with a revoked token", "%s on %s: offset %d", name, target.Name, event.Offset)
						}
					}
				}
				reply.Body.Close()
			}
		})
		sleepFor(writerContext, time.Duration(rand.IntN(4000))*time.Millisecond)
		isRevoking.Store(true)
		if _, err := runTokenCommand("revoke", name); err == nil {
			revokedTime.Store(time.Now().UnixNano())
			addCount("token revoked", 1)
			sleepFor(writerContext, 5*time.Second)
		}
		cancel()
		group.Wait()
	}
}

func startStateClients() {
	startAll(&writers, 6, func(int) { runCursorClient(newClient("gvf", client.Config{})) })
	startAll(&writers, 1, func(int) { runTopicClient(newClient("g", client.Config{})) })
	if *credentialsDirectory != "" {
		startAll(&writers, 2, runTokenClient)
	}
}
