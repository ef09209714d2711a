package main

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/server/voter/logclock"
)

type location struct {
	offset         int64
	count, variant int
}

// readFinalLog reads the whole log, and locates each append by the ID, variant and index that start its data.
func readFinalLog(target member, locations map[string]location) (end int64) {
	cluster, _ := client.New(client.Config{Servers: []string{target.IP + ":7400"}, DisableDiscovery: true, Credentials: client.NewDirectoryCredentials(*credentialsDirectory)})
	defer cluster.Close()
	for {
		page, err := cluster.Read(context.Background(), client.ReadRequest{From: client.Offset(end), Limit: 50000, Consistency: client.ConsistencyLeader})
		if err != nil {
			reportViolation("recovery: log is unreadable", "%s from %d: %v", target.Name, end, err)
			return -1
		}
		if len(page.Records) == 0 {
			return end
		}
		observeRecords("final "+target.Name, page.Records, true)
		for _, record := range page.Records {
			if int64(record.Offset) != end {
				reportViolation("gap", "%s: %d, expected %d", target.Name, record.Offset, end)
			}
			end++
			parts := bytes.SplitN(record.Data, []byte("|"), 4)
			if locations == nil || len(parts) < 4 {
				continue
			}
			id, variant, index := string(parts[0]), 0, 0
			_, _ = fmt.Sscan(string(parts[1]), &variant)
			_, _ = fmt.Sscan(string(parts[2]), &index)
			if id != record.RequestID && !strings.HasPrefix(record.RequestID, "~kafka/") {
				reportViolation("request ID", "%s has the data of %s", record.RequestID, id)
			}
			stored, exists := locations[id]
			if !exists {
				stored = location{offset: int64(record.Offset), variant: variant}
			}
			if index != stored.count || int64(record.Offset) != stored.offset+int64(index) || variant != stored.variant {
				reportViolation("stored twice", "%s (%s) event %d at %d, and %+v", id, record.RequestID, index, record.Offset, stored)
				continue
			}
			stored.count++
			locations[id] = stored
		}
	}
}

func matchesFilter(filter *client.Filter, stored *entry) bool {
	if filter.Topic != "" && filter.Topic != stored.topic || filter.Key != nil && (stored.key == nil || !bytes.Equal(filter.Key, stored.key)) || !bytes.HasPrefix(stored.key, filter.KeyPrefix) {
		return false
	}
	for _, header := range filter.Headers {
		if stored.status == "" || header.Value != nil && string(header.Value) != stored.status {
			return false
		}
	}
	return filter.Partitions.Count == 0 || slices.Contains(filter.Partitions.Indexes, client.Partition(stored.partitionHash%uint32(filter.Partitions.Count)))
}

func findTime(since time.Time) int64 {
	return int64(sort.Search(len(entries), func(index int) bool { return entries[index].timestamp >= since.UnixNano() }))
}

// findEarliestStart returns the lowest offset at which a read of since may start, where first is findTime(since). A leader that resumes from a pause has
// stale readings of the other clocks, so its timestamps can be too low by more than logclock.Tolerance. A read includes those events if they may follow since.
func findEarliestStart(since time.Time, first int64) int64 {
	earliest := first
	for offset := first - 1; offset >= 0 && entries[offset].seenTime >= since.UnixNano(); offset-- {
		if time.Duration(entries[offset].seenTime-entries[offset].timestamp) > logclock.Tolerance {
			earliest = offset
		}
	}
	return earliest
}

func checkScan(s *scan) {
	describe := func() string {
		return fmt.Sprintf("%s %s next=%d end=%d known=%d count=%d until_reached=%v repeat=%v at %.2f-%.2f", s.source, encodeQuery(s).Encode(), s.next, s.end, s.knownAtStart,
			len(s.offsets), s.isUntilReached, s.repeatsSince, s.start.Seconds(), s.finish.Seconds())
	}
	first, limit := s.from, int64(len(entries))
	if !s.since.IsZero() {
		first = findTime(s.since)
	}
	if s.repeatsSince {
		if first < s.knownAtStart || len(s.offsets) > 0 {
			reportViolation("repeat_since", "%s; the time is at %d", describe(), first)
		}
		return
	}
	if start := append(s.offsets, s.next)[0]; !s.since.IsZero() && start < first && start >= findEarliestStart(s.since, first) {
		first = start
		addCount("early starts of since", 1)
	}
	if !s.until.IsZero() {
		limit = max(first, findTime(s.until))
	}
	if s.next > int64(len(entries)) || s.end > int64(len(entries)) {
		reportViolation("position beyond the log", "%s", describe())
		return
	}
	if s.next < first && !s.isUntilReached {
		reportViolation("next_offset precedes the start", "%s; the start is %d", describe(), first)
	}
	if s.isUntilReached && s.next < limit && limit > first {
		reportViolation("until_reached too early", "%s; the time is at %d", describe(), limit)
	}
	for offset := limit; offset < s.next; offset++ {
		if matchesFilter(&s.filter, &entries[offset]) {
			reportViolation("next_offset skips an event after until", "%s; the time is at %d, and %d matches", describe(), limit, offset)
			break
		}
	}
	index := 0
	for offset := first; offset < min(s.next, limit); offset++ {
		if matchesFilter(&s.filter, &entries[offset]) {
			if index >= len(s.offsets) || s.offsets[index] != offset {
				reportViolation("wrong events", "%s: expected offset %d at index %d, got %v", describe(), offset, index, s.offsets[min(index, len(s.offsets)):min(index+3, len(s.offsets))])
				return
			}
			index++
		}
	}
	if index != len(s.offsets) {
		reportViolation("extra events", "%s: %d", describe(), s.offsets[index])
	}
	for _, outage := range outages {
		if s.end >= 0 && s.start > outage[0] && s.finish < outage[1] {
			reportViolation("leader read without a majority", "%s", describe())
		}
	}
}

func checkAttempts(locations map[string]location) {
	byID := map[string][]*attempt{}
	for _, sent := range attempts {
		byID[sent.id] = append(byID[sent.id], sent)
	}
	for id, stored := range locations {
		events := generateEvents(id, stored.variant)
		if len(events) != stored.count || byID[id] == nil {
			reportViolation("partial append", "%s: %+v of %d", id, stored, len(events))
			continue
		}
		for index := range events {
			if found := &entries[stored.offset+int64(index)]; found.hash != hashEvent(&events[index]) || found.topic != events[index].Topic {
				reportViolation("bytes", "%s: %+v", id, *found)
			}
		}
	}
	for id, list := range byID {
		stored, isStored := locations[id]
		describe := func() (text string) {
			for _, sent := range list {
				text += fmt.Sprintf(" %+v", *sent)
			}
			return fmt.Sprintf("stored=%v %+v;%s", isStored, stored, text)
		}
		creatorCount, hasCandidate, hasOrderedCandidate := 0, false, false
		for _, sent := range list {
			isSame := isStored && stored.variant == sent.variant
			predecessor, hasPredecessor := locations[sent.after]
			if isSame && sent.outcome != "refused" {
				hasCandidate = true
				hasOrderedCandidate = hasOrderedCandidate || sent.after == "" || hasPredecessor && predecessor.offset < stored.offset
			}
			if sent.code == "request_id_conflict" && (!isStored || isSame) {
				reportViolation("false conflict", "%s", describe())
			}
			if sent.code == "predecessor_missing" && strings.HasPrefix(sent.source, "go") && hasPredecessor && predecessor.offset < sent.endAtStart {
				reportViolation("false predecessor_missing", "%s", describe())
			}
			if sent.outcome != "acknowledged" {
				continue
			}
			if !isSame || sent.offset >= 0 && (sent.offset != stored.offset || sent.count != stored.count) {
				reportViolation("acknowledged append differs", "%s", describe())
			} else if !sent.isDuplicate {
				if creatorCount++; stored.offset < sent.endAtStart {
					reportViolation("new append precedes an earlier one", "%s", describe())
				}
				for _, outage := range outages {
					if sent.start > outage[0] && sent.end < outage[1] {
						reportViolation("acknowledged without a majority", "%s", describe())
					}
				}
			}
		}
		if creatorCount > 1 {
			reportViolation("two attempts stored the append", "%s", describe())
		}
		if isStored && !hasCandidate {
			reportViolation("refused append is stored", "%s", describe())
		} else if isStored && !hasOrderedCandidate {
			reportViolation("stored without its predecessor", "%s", describe())
		}
		if len(list) == 1 && list[0].code == "outcome_unknown" {
			for _, outage := range outages {
				if list[0].start > outage[0]+5*time.Second && list[0].end < outage[1] {
					reportNote("unknown late in an outage", "%s in %v", describe(), outage)
				}
			}
		}
	}
	for _, ordered := range sequences {
		var previous, refused *attempt
		for position, sent := range ordered.attempts {
			stored, isStored := locations[sent.id]
			isOnlyAttempt := len(byID[sent.id]) == 1
			if sent.outcome == "acknowledged" && (!sent.isDuplicate || isOnlyAttempt) {
				if previous != nil && previous.offset > sent.offset {
					reportViolation("order of "+ordered.kind, "%+v, then %+v", *previous, *sent)
				}
				previous = sent
			}
			if position == 0 {
				refused = map[bool]*attempt{true: sent}[sent.outcome == "refused"]
				continue
			}
			before := ordered.attempts[position-1]
			if ordered.kind == "upload" && sent.after == before.id && sent.outcome == "acknowledged" && before.outcome != "acknowledged" {
				reportViolation("receipt after a failed line", "%+v, then %+v", *before, *sent)
			}
			if ordered.kind == "upload" && sent.after == before.id && sent.code == "predecessor_missing" && before.outcome == "acknowledged" {
				reportViolation("predecessor_missing after a receipt", "%+v, then %+v", *before, *sent)
			}
			if ordered.kind != "producer" {
				continue
			}
			if isStored && isOnlyAttempt {
				if predecessor, exists := locations[before.id]; !exists || predecessor.variant != before.variant || predecessor.offset > stored.offset {
					reportViolation("gap in a chain", "%+v (%v %+v), then %+v", *before, exists, predecessor, *sent)
				} else if refused != nil && len(byID[refused.id]) == 1 {
					reportViolation("stored after a refusal", "%+v, then %+v", *refused, *sent)
				}
			}
			if refused == nil && sent.outcome == "refused" {
				refused = sent
			}
		}
	}
}

func checkRecord() {
	locations := map[string]location{}
	end := readFinalLog(pickMember("v"), locations)
	if end < 0 {
		return
	}
	for _, role := range []string{"v", "f", "g"} {
		readFinalLog(pickMember(role), nil)
	}
	if end < knownEnd.Load() {
		reportViolation("log is shorter", "it ends at %d, and %d was seen", end, knownEnd.Load())
		return
	}
	for offset := range entries {
		if offset > 0 && entries[offset].timestamp < entries[offset-1].timestamp {
			reportViolation("timestamp decreases", "offset %d", offset)
		}
		if topic, isKnown := observedTopics[entries[offset].topic]; isKnown && int(topic.FirstOffset) > offset {
			reportViolation("first_offset", "%+v has offset %d", topic, offset)
		}
	}
	checkAttempts(locations)
	for _, recorded := range scans {
		checkScan(recorded)
	}
	checkCursors()
	checkKafka(locations)
	addCount("events", len(entries))
	addCount("scans", len(scans))
	sort.Slice(receipts, func(i, j int) bool { return receipts[i].end < receipts[j].end })
	for index := 1; index < len(receipts); index++ {
		if gap := receipts[index].end - receipts[index-1].end; gap > 6*time.Second {
			fmt.Printf("GAP without receipts from %.1f to %.1f\n", receipts[index-1].end.Seconds(), receipts[index].end.Seconds())
		}
	}
}
