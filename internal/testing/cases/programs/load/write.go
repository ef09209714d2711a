package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/client"
)

var idCounter atomic.Int64

func createID(shape string) string {
	if drawChance(0.5) {
		return fmt.Sprintf("%s%x", shape, rand.Uint64())
	}
	return fmt.Sprintf("%s/%09d", shape, idCounter.Add(1))
}

var goErrors = map[string]error{"request_id_conflict": client.ErrRequestIDConflict, "predecessor_missing": client.ErrPredecessorMissing, "no_quorum": client.ErrNoQuorum,
	"overloaded": client.ErrOverloaded, "lagging": client.ErrLagging, "storage_full": client.ErrStorageFull, "version_conflict": client.ErrVersionConflict, "not_found": client.ErrNotFound}

func classifyError(source string, err error) string {
	if err == nil {
		return "ok"
	}
	for _, permanent := range []error{client.ErrInvalidRequest, client.ErrTooLarge, client.ErrUnauthenticated, client.ErrForbidden, client.ErrHistoryMismatch} {
		if errors.Is(err, permanent) {
			reportViolation("permanent error for a valid request", "%s: %v", source, err)
		}
	}
	if errors.Is(err, client.ErrProducerFailed) {
		return "producer_failed"
	}
	for code, sentinel := range goErrors {
		if errors.Is(err, sentinel) {
			return code
		}
	}
	return "other"
}

func (a *attempt) finishGo(receipt client.Receipt, err error) {
	isRefused, isUnknown := errors.Is(err, client.ErrRefused), errors.Is(err, client.ErrOutcomeUnknown)
	switch code := classifyError(a.source, err); {
	case err == nil:
		a.acknowledge(int64(receipt.Offset), receipt.Count, receipt.Duplicate)
	case isRefused == isUnknown:
		reportViolation("outcome", "%s: %v", a.source, err)
	case isRefused:
		a.finish("refused", code)
	default:
		if code != "other" && code != "request_id_conflict" && code != "producer_failed" {
			reportViolation("code with unknown outcome", "%s: %v", a.source, err)
		}
		a.finish("unknown", code)
	}
}

func appendGo(cluster *client.Client, id string, variant int, after string) *attempt {
	timeout := pickTimeout()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	begun, start := beginAttempt("go", id, variant, after), getRunningTime()
	begun.finishGo(cluster.AppendAfterAny(ctx, id, after, generateEvents(id, variant)...))
	if getRunningTime()-start > timeout+2*time.Second {
		reportViolation("deadline", "%+v with a timeout of %v", *begun, timeout)
	}
	return begun
}

type jsonHeader struct {
	Name  string `json:"name"`
	Value []byte `json:"value"`
}
type lineResult struct {
	Offset                *int64
	Count                 int
	Duplicate             bool
	Code, Outcome, Detail string
}

func encodeLine(buffer *bytes.Buffer, a *attempt) {
	var events []map[string]any
	for _, event := range generateEvents(a.id, a.variant) {
		fields := map[string]any{"data": event.Data}
		if event.Key != nil {
			fields["key"] = event.Key
		}
		if event.Topic != "" {
			fields["topic"] = event.Topic
		}
		for _, header := range event.Headers {
			fields["headers"] = []jsonHeader{{header.Name, header.Value}}
		}
		events = append(events, fields)
	}
	line := map[string]any{"request_id": a.id, "events": events}
	if a.after != "" {
		line["after_any"] = a.after
	}
	_ = json.NewEncoder(buffer).Encode(line)
}

func (a *attempt) finishHTTP(data []byte, count int) {
	var result lineResult
	if err := json.Unmarshal(data, &result); err != nil || result.Offset == nil && result.Outcome == "" {
		reportViolation("result", "%s: %s", a.source, data)
	} else if result.Offset != nil {
		a.acknowledge(*result.Offset, max(result.Count, count), result.Duplicate)
	} else {
		if result.Code == "invalid_request" || result.Code == "too_large" {
			reportViolation("permanent error for a valid request", "%s: %s", a.source, data)
		}
		a.finish(result.Outcome, result.Code)
	}
}

type line struct {
	id, after string
	variant   int
}

func uploadLines(lines []line) (list []*attempt) {
	target := pickMember("gggv")
	var body bytes.Buffer
	for _, sent := range lines {
		list = append(list, beginAttempt("upload "+target.Name, sent.id, sent.variant, sent.after))
		encodeLine(&body, list[len(list)-1])
	}
	reply := sendRequest(target, pickTimeout(), "POST", "/v1/appends", body.Bytes())
	results := bytes.Split(bytes.TrimSpace(reply.body), []byte("\n"))
	if reply.status == 200 && len(results) != len(lines) {
		reportNote("result count", "%d results for %d lines on %s: %s", len(results), len(lines), target.Name, results[len(results)-1])
	}
	for index, begun := range list {
		switch {
		case reply.status == 200 && index < len(results):
			begun.finishHTTP(results[index], 0)
		case reply.status == 0:
			begun.finish("unknown", reply.code)
		default:
			begun.finish("refused", reply.code)
		}
	}
	addSequence("upload", list)
	return list
}

func appendHTTP(target member, token, id string, variant int) *attempt {
	event, query := generateEvents(id, variant)[0], url.Values{}
	if event.Topic != "" {
		query.Set("topic", event.Topic)
	}
	if event.Key != nil {
		query.Set("key", string(event.Key))
	}
	for _, header := range event.Headers {
		query.Add("header", header.Name+"="+string(header.Value))
	}
	begun := beginAttempt("http "+target.Name, id, variant, "")
	if reply := sendWithToken(target, token, pickTimeout(), "POST", "/v1/events?"+query.Encode(), event.Data, "Idempotency-Key", id); reply.status == 0 {
		begun.finish("unknown", reply.code)
	} else {
		begun.finishHTTP(reply.body, 1)
	}
	return begun
}

func appendAny(cluster *client.Client, id string, variant int, after string) *attempt {
	switch draw := rand.IntN(3); {
	case draw == 0:
		return appendGo(cluster, id, variant, after)
	case draw == 1 && after == "" && id[0] != 'm':
		return appendHTTP(pickMember("gggv"), adminToken, id, variant)
	}
	return uploadLines([]line{{id, after, variant}})[0]
}

func runAppender(cluster *client.Client) {
	previous := ""
	for waitForTurn(60 * time.Millisecond) {
		id, after := createID(pickOne("s", "m")), ""
		switch draw := rand.IntN(20); {
		case draw < 3: // Repeat an old append, or conflict with it.
			if old := pickReceipt(); old != nil && old.id[0] != 'k' {
				variant := pickOne(old.variant, old.variant, old.variant+7)
				repeated := appendAny(cluster, old.id, variant, "")
				if variant == old.variant && repeated.code == "request_id_conflict" {
					reportViolation("conflict for a repeat", "%+v after %+v", *repeated, *old)
				}
			}
			continue
		case draw < 6: // Race several copies, some with other content.
			var group sync.WaitGroup
			startAll(&group, 3, func(int) {
				raced := appendAny(cluster, id, rand.IntN(2), "")
				if raced.code == "request_id_conflict" {
					lookUpRequest(cluster, raced)
				}
			})
			group.Wait()
			continue
		case draw < 10:
			after = previous
		}
		for writerContext.Err() == nil {
			last := appendAny(cluster, id, 0, after)
			if last.outcome == "acknowledged" && drawChance(0.2) {
				lookUpRequest(cluster, last)
			}
			if last.outcome == "acknowledged" || last.code == "predecessor_missing" || drawChance(0.5) {
				break
			}
			time.Sleep(20 * time.Millisecond)
		}
		previous = id
	}
}

func runUploader() {
	for waitForTurn(400 * time.Millisecond) {
		var lines []line
		isChained := drawChance(0.5)
		for index := range 1 + rand.IntN(pickOne(5, 100, 100, 1500)) {
			added := line{id: createID(pickOne("s", "s", "s", "m"))}
			if old := pickReceipt(); old != nil && old.id[0] != 'k' && drawChance(0.03) {
				added = line{id: old.id, variant: old.variant}
				if drawChance(0.1) {
					added.variant += 7
				}
			}
			if index > 0 && lines[index-1].id != added.id && (isChained || drawChance(0.02)) {
				added.after = lines[index-1].id
			}
			lines = append(lines, added)
		}
		for isComplete := false; !isComplete && writerContext.Err() == nil; {
			isComplete = true
			for _, result := range uploadLines(lines) {
				isComplete = isComplete && (result.outcome == "acknowledged" || result.code == "request_id_conflict" || result.code == "predecessor_missing")
			}
			isComplete = isComplete || drawChance(0.3)
		}
	}
}

func runProducer(index int) {
	cluster := newClient(pickOne("g", "g", "gv", "gvf"), client.Config{Timeout: pickOne(2*time.Second, 6*time.Second, 30*time.Second), FailFast: index%4 == 3})
	var backlog []line
	for writerContext.Err() == nil {
		producer := cluster.NewProducer(client.ProducerConfig{MaxPendingBytes: pickOne(0, 0, 50_000, 8<<20)})
		var list []*attempt
		var callbackCount atomic.Int64
		send := func(sent line) bool {
			begun, position := beginAttempt("producer", sent.id, sent.variant, ""), len(list)
			err := producer.Append(writerContext, sent.id, func(receipt client.Receipt, err error) {
				if callbackCount.Add(1)-1 != int64(position) {
					reportViolation("callback order", "%s", sent.id)
				}
				begun.finishGo(receipt, err)
			}, generateEvents(sent.id, sent.variant)...)
			if err != nil {
				begun.finish("refused", "not_queued")
				return false
			}
			list = append(list, begun)
			return true
		}
		isRunning := true
		for _, sent := range backlog {
			isRunning = isRunning && send(sent)
		}
		for remaining := rand.IntN(15000); isRunning && remaining > 0 && waitForTurn(10*time.Millisecond); {
			for count := int(*bulkRate / 100); isRunning && count > 0; count, remaining = count-1, remaining-1 {
				sent := line{id: createID(pickOne("s", "s", "s", "s", "s", "s", "s", "m"))}
				if drawChance(0.002) {
					if old := pickReceipt(); old != nil && old.id[0] != 'k' {
						sent = line{id: old.id, variant: old.variant + pickOne(0, 0, 0, 0, 0, 0, 0, 0, 0, 7)}
					}
				}
				isRunning = send(sent)
			}
		}
		ctx, cancel := context.WithTimeout(context.Background(), pickOne(time.Millisecond, 20*time.Second, 20*time.Second))
		err := producer.Close(ctx)
		cancel()
		if int(callbackCount.Load()) != len(list) {
			reportViolation("callback count", "%d of %d", callbackCount.Load(), len(list))
		}
		backlog = nil
		for position, result := range list {
			if result.outcome != "acknowledged" {
				if err == nil {
					reportViolation("Close is nil", "%+v", *result)
				}
				if result.code != "request_id_conflict" && drawChance(0.6) {
					for _, resent := range list[max(0, position-rand.IntN(300)):] {
						backlog = append(backlog, line{id: resent.id, variant: resent.variant})
					}
				}
				break
			}
		}
		addSequence("producer", list)
		sleepFor(writerContext, 30*time.Millisecond)
	}
}

// lookUpRequest checks a lookup of an ID that got a receipt or a conflict.
func lookUpRequest(cluster *client.Client, known *attempt) {
	var found struct {
		Offset int64
		Count  int
	}
	source := "go"
	var code string
	if drawChance(0.5) {
		ctx, cancel := context.WithTimeout(context.Background(), pickTimeout())
		receipt, err := cluster.FindRequest(ctx, known.id)
		cancel()
		found.Offset, found.Count, code = int64(receipt.Offset), receipt.Count, classifyError("lookup", err)
	} else {
		target := pickMember("gvf")
		reply := sendRequest(target, pickTimeout(), "GET", "/v1/requests/"+url.PathEscape(known.id), nil)
		_ = json.Unmarshal(reply.body, &found)
		source, code = target.Name, reply.code
	}
	addCount("lookup "+code, 1)
	if code == "not_found" || code == "ok" && known.offset >= 0 && (found.Offset != known.offset || found.Count != known.count) {
		reportViolation("lookup", "%s: %s %+v after %+v", source, code, found, *known)
	}
}

func startWriters() {
	var clients []*client.Client
	for index := range 8 {
		clients = append(clients, newClient(pickOne("g", "g", "gv", "gvf"), client.Config{FailFast: index%3 == 0}))
	}
	startAll(&writers, 32, func(index int) { runAppender(clients[index%len(clients)]) })
	startAll(&writers, 3, func(int) { runUploader() })
	startAll(&writers, 4, runProducer)
	startAll(&readers, 3, func(index int) {
		for sleepFor(readerContext, 15*time.Millisecond) {
			if old := pickReceipt(); old != nil {
				lookUpRequest(clients[index], old)
			}
		}
	})
}
