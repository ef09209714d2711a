package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/client"
)

func pickFilter() (filter client.Filter) {
	switch rand.IntN(9) {
	case 0, 1, 2:
		filter.Key = pickKey(rand.IntN)
	case 3:
		filter.Topic = pickOne("scans", "payments", "rare")
	case 4:
		count := pickOne(2, 4, 12, 64)
		filter.Topic, filter.Partitions = pickOne("scans", "routes", ""), client.PartitionSet{Count: count, Indexes: []client.Partition{client.Partition(rand.IntN(count))}}
	case 5:
		filter.KeyPrefix, filter.Headers = fmt.Appendf(nil, "key-%d", rand.IntN(100)), []client.Header{{Name: "status", Value: pickOne(nil, []byte("3"))}}
	case 6:
		filter.Key, filter.Topic = pickKey(rand.IntN), "scans"
	}
	return filter
}

func isFiltered(filter client.Filter) bool {
	return filter.Key != nil || filter.Topic != "" || filter.Partitions.Count > 0 || filter.KeyPrefix != nil
}

func encodeQuery(s *scan) url.Values {
	query := url.Values{}
	if s.since.IsZero() {
		query.Set("from", fmt.Sprint(s.from))
	} else {
		query.Set("since", s.since.UTC().Format(time.RFC3339Nano))
	}
	if !s.until.IsZero() {
		query.Set("until", s.until.UTC().Format(time.RFC3339Nano))
	}
	if s.filter.Key != nil {
		query.Set("key", string(s.filter.Key))
	}
	if s.filter.Topic != "" {
		query.Set("topic", s.filter.Topic)
	}
	if s.filter.KeyPrefix != nil {
		query.Set("key_prefix", string(s.filter.KeyPrefix))
	}
	if s.filter.Partitions.Count > 0 {
		query.Set("partition", fmt.Sprintf("%d/%d", s.filter.Partitions.Indexes[0], s.filter.Partitions.Count))
	}
	for _, header := range s.filter.Headers {
		if header.Value == nil {
			query.Set("header", header.Name)
		} else {
			query.Set("header", header.Name+"="+string(header.Value))
		}
	}
	return query
}

type jsonEvent struct {
	Offset        int64
	RequestID     string `json:"request_id"`
	Timestamp     time.Time
	Topic, Writer string
	Data, Key     []byte
	Headers       []jsonHeader
}

func (e *jsonEvent) convertToRecord() client.Record {
	record := client.Record{Offset: client.Offset(e.Offset), RequestID: e.RequestID, Timestamp: client.Timestamp(e.Timestamp.UnixNano()), Writer: e.Writer}
	record.Data, record.Key, record.Topic = e.Data, e.Key, e.Topic
	for _, header := range e.Headers {
		record.Headers = append(record.Headers, client.Header{Name: header.Name, Value: header.Value})
	}
	return record
}

func (s *scan) addRecords(records []client.Record, hasPartition bool) {
	observeRecords(s.source, records, hasPartition)
	for index := range records {
		s.offsets = append(s.offsets, int64(records[index].Offset))
	}
}

func planScan() *scan {
	planned := &scan{from: pickOffset(knownEnd.Load()), end: -1}
	if drawChance(0.6) {
		planned.filter = pickFilter()
	}
	if since, isKnown := pickTimestamp(); isKnown && drawChance(0.25) {
		planned.since, planned.from = pickOne(since, since, since, time.Now().Add(-20*time.Millisecond)), 0
	}
	if until, isKnown := pickTimestamp(); isKnown && drawChance(0.25) {
		if planned.until = pickOne(until, time.Now(), time.Now().Add(100*time.Millisecond)); planned.until.Before(planned.since) {
			planned.until = planned.since.Add(200 * time.Millisecond)
		}
	}
	planned.knownAtStart, planned.start = knownEnd.Load(), getElapsed()
	return planned
}

func checkEmptyPage(s *scan, detail any) {
	isEnd := len(s.offsets) == 0 && !s.isUntilReached && s.since.IsZero() && (!isFiltered(s.filter) || s.next == s.from)
	if isEnd && s.from < s.knownAtStart {
		reportViolation("empty page before the end", "%+v %v", *s, detail)
	}
	if s.end >= 0 && s.end < s.knownAtStart {
		reportViolation("stale leader read", "%+v %v", *s, detail)
	}
}

func readPageHTTP() {
	target, planned := pickMember("gvf"), planScan()
	query, limit := encodeQuery(planned), pickOne(1, 10, 100, 1000)
	query.Set("limit", fmt.Sprint(limit))
	consistency := pickOne("", "", "leader", "follower")
	if consistency != "" {
		query.Set("consistency", consistency)
	}
	if drawChance(0.2) {
		minEnd := planned.knownAtStart
		query.Set("min_end_offset", fmt.Sprint(minEnd))
	}
	if drawChance(0.2) {
		query.Set("wait", "300ms")
	}
	planned.source = "page " + target.Name + " " + query.Encode()
	reply := sendRequest(target, pickTimeout(), "GET", "/v1/events?"+query.Encode(), nil)
	addCount("page http "+reply.code, 1)
	if reply.status != 200 {
		return
	}
	var page struct {
		Events       []jsonEvent
		NextOffset   int64  `json:"next_offset"`
		EndOffset    *int64 `json:"end_offset"`
		UntilReached bool   `json:"until_reached"`
		RepeatSince  bool   `json:"repeat_since"`
	}
	if err := json.Unmarshal(reply.body, &page); err != nil {
		reportViolation("page", "%s: %v", planned.source, err)
		return
	}
	var records []client.Record
	for _, event := range page.Events {
		records = append(records, event.convertToRecord())
	}
	planned.addRecords(records, false)
	planned.next, planned.isUntilReached, planned.repeatsSince = page.NextOffset, page.UntilReached, page.RepeatSince
	if page.EndOffset != nil {
		planned.end = *page.EndOffset
		raiseTo(&knownEnd, planned.end)
	} else if consistency == "leader" {
		reportViolation("no end_offset", "%s", planned.source)
	}
	if len(records) > limit {
		reportViolation("limit", "%s: %d", planned.source, len(records))
	}
	checkEmptyPage(planned, "")
	addScan(planned)
}

func readEventHTTP() {
	target, offset := pickMember("gvf"), pickOffset(knownEnd.Load()-1)
	if knownEnd.Load() == 0 {
		return
	}
	path := fmt.Sprintf("/v1/events/%d%s", offset, pickOne("", "?consistency=follower", "?consistency=leader"))
	reply := sendRequest(target, pickTimeout(), "GET", path, nil)
	addCount("event http "+reply.code, 1)
	if reply.status == 404 {
		reportViolation("404 for a committed offset", "%s %s: %s", target.Name, path, reply.body)
	}
}

func readPageGo(cluster *client.Client) {
	planned := planScan()
	request := client.ReadRequest{From: client.Offset(planned.from), Since: planned.since, Until: planned.until, Filter: planned.filter, Limit: pickOne(1, 100, 1000, 5000),
		Consistency: pickOne(client.ConsistencyDefault, client.ConsistencyLeader, client.ConsistencyFollower), Wait: pickOne(0, 0, 0, 300*time.Millisecond)}
	ctx, cancel := context.WithTimeout(context.Background(), pickTimeout())
	defer cancel()
	page, err := cluster.Read(ctx, request)
	addCount("page go "+classifyError(fmt.Sprintf("Read %+v", request), err), 1)
	if err != nil {
		return
	}
	planned.source = "page go"
	planned.addRecords(page.Records, true)
	planned.next, planned.isUntilReached, planned.repeatsSince = int64(page.NextOffset), page.IsUntilReached, page.RepeatSince
	if page.IsLeaderRead {
		planned.end = int64(page.EndOffset)
	} else if request.Consistency == client.ConsistencyLeader {
		reportViolation("no end_offset", "%+v", request)
	}
	checkEmptyPage(planned, request)
	addScan(planned)
}

// tailPositions maps the description of each endless tail to a function that says whether it has reached an end offset.
var tailPositions sync.Map

func registerTail(name string) *atomic.Int64 {
	position := new(atomic.Int64)
	tailPositions.Store(name, func(end int64) (bool, string) { return position.Load() >= end, fmt.Sprint(position.Load()) })
	return position
}

func waitForTails() {
	end := knownEnd.Load()
	deadline := getRunningTime() + 30*time.Second
	tailPositions.Range(func(name, check any) bool {
		for {
			hasReached, detail := check.(func(int64) (bool, string))(end)
			if hasReached {
				return true
			} else if getRunningTime() > deadline {
				reportViolation("recovery: reader is stuck", "%v is at %s of %d", name, detail, end)
				dumpGoroutines()
				return true
			}
			time.Sleep(200 * time.Millisecond)
		}
	})
}

func runTailGo(ctx context.Context, cluster *client.Client, planned *scan, position *atomic.Int64) {
	planned.source, planned.next = "tail go", planned.from
	request := client.TailRequest{From: client.Offset(planned.from), Since: planned.since, Until: planned.until, Filter: planned.filter}
	hasPage := false
	for ctx.Err() == nil && !planned.isUntilReached {
		for page, err := range cluster.TailRange(ctx, request) {
			if err != nil {
				addCount("tail go "+classifyError(fmt.Sprintf("TailRange %+v", request), err), 1)
				sleepFor(ctx, 100*time.Millisecond)
				break
			}
			planned.addRecords(page.Records, true)
			if hasPage && int64(page.NextOffset) < planned.next {
				reportViolation("tail moves backward", "%+v: %d after %d", request, page.NextOffset, planned.next)
			}
			hasPage, planned.next, planned.isUntilReached = true, int64(page.NextOffset), page.IsUntilReached
			position.Store(planned.next)
			request.From, request.Since = page.NextOffset, time.Time{}
		}
	}
	if hasPage {
		addScan(planned)
	}
}

// runTailHTTP resumes on another member after each failure, unless isPinned.
func runTailHTTP(ctx context.Context, roles string, isPinned bool, planned *scan, position *atomic.Int64) {
	planned.source, planned.next = "tail http", planned.from
	lastID, target := "", pickMember(roles)
	for ; ctx.Err() == nil && !planned.isUntilReached; sleepFor(ctx, 50*time.Millisecond) {
		// A pinned tail follows its member to a new address, and takes another only after a rename.
		candidates := listMembers(roles)
		if index := slices.IndexFunc(candidates, func(current member) bool { return current.Name == target.Name }); isPinned && index >= 0 {
			target = candidates[index]
		} else {
			target = pickMember(roles)
		}
		var headers []string
		if lastID != "" {
			headers = []string{"Last-Event-ID", lastID}
		}
		streamContext, cancel := context.WithCancel(ctx)
		watchdog := time.AfterFunc(6*time.Second, cancel)
		reply, err := openRequest(streamContext, target, adminToken, "GET", "/v1/tail?"+encodeQuery(planned).Encode(), nil, headers...)
		if err == nil {
			addCount(fmt.Sprint("tail http ", reply.StatusCode), 1)
			input, fields := bufio.NewReaderSize(reply.Body, 64<<10), map[string]string{}
			for reply.StatusCode == 200 {
				text, err := input.ReadString('\n')
				if err != nil {
					break
				}
				watchdog.Reset(6 * time.Second)
				if name, value, _ := strings.Cut(strings.TrimSuffix(text, "\n"), ": "); text != "\n" {
					fields[name] = value
					continue
				}
				var message struct {
					jsonEvent
					NextOffset int64 `json:"next_offset"`
					Code       string
				}
				_ = json.Unmarshal([]byte(fields["data"]), &message)
				switch fields["event"] {
				case "":
					if fields["data"] != "" {
						planned.addRecords([]client.Record{message.convertToRecord()}, false)
					}
				case "end":
					planned.isUntilReached, planned.next = true, message.NextOffset
				case "error":
					if addCount("tail http error "+message.Code, 1); message.Code != "lagging" && message.Code != "no_quorum" {
						reportViolation("tail error", "%s: %s", target.Name, fields["data"])
					}
				}
				if fields["id"] != "" {
					id, _ := strconv.ParseInt(fields["id"], 10, 64)
					if lastID != "" && id+1 < planned.next {
						reportViolation("tail moves backward", "%s: %d after %s", target.Name, id, lastID)
					}
					lastID, planned.next = fields["id"], id+1
					position.Store(planned.next)
				}
				clear(fields)
			}
			reply.Body.Close()
		}
		watchdog.Stop()
		cancel()
	}
	if lastID != "" || planned.isUntilReached {
		addScan(planned)
	}
}

func startReaders() {
	var clients []*client.Client
	for index := range 6 {
		clients = append(clients, newClient(pickOne("g", "f", "v", "gvf"), client.Config{DisableDiscovery: index%3 == 0}))
	}
	startAll(&readers, 10, func(index int) {
		for sleepFor(readerContext, time.Duration(rand.IntN(120))*time.Millisecond) {
			switch rand.IntN(5) {
			case 0:
				readEventHTTP()
			case 1, 2:
				readPageHTTP()
			default:
				readPageGo(clients[index%len(clients)])
			}
		}
	})
	startAll(&readers, 12, func(index int) {
		planned := &scan{end: -1}
		for index >= 2 && index != 6 && !isFiltered(planned.filter) {
			planned.filter = pickFilter()
		}
		position := registerTail(fmt.Sprintf("tail %d %s", index, encodeQuery(planned).Encode()))
		if index < 6 {
			runTailGo(readerContext, newClient("gvf", client.Config{}), planned, position)
		} else {
			runTailHTTP(readerContext, pickOne("g", "f", "v"), index%2 == 1, planned, position)
		}
	})
	startAll(&readers, 3, func(index int) {
		for sleepFor(readerContext, 200*time.Millisecond) {
			ctx, cancel := context.WithTimeout(readerContext, time.Duration(200+rand.IntN(3000))*time.Millisecond)
			planned := planScan()
			if drawChance(0.3) {
				planned.from, planned.since = 0, time.Now().Add(time.Duration(rand.IntN(500))*time.Millisecond)
				planned.until = planned.since.Add(time.Duration(rand.IntN(500)) * time.Millisecond)
			}
			if index == 0 && isFiltered(planned.filter) {
				runTailHTTP(ctx, "gvf", false, planned, new(atomic.Int64))
			} else {
				runTailGo(ctx, clients[index], planned, new(atomic.Int64))
			}
			cancel()
		}
	})
}
