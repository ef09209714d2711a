package main

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/quorlog/quorlog/client"
)

// checker compares the record with the final log. All IDs are those in the events' data.
type checker struct {
	log             []client.Record
	recordsByID     map[string][]client.Record
	attemptsByID    map[string][]*attempt
	violationCounts map[string]int
}

func (c *checker) expect(condition bool, rule, format string, arguments ...any) {
	if !condition {
		if c.violationCounts[rule]++; c.violationCounts[rule] <= 3 {
			fmt.Printf("VIOLATION %s: %.900s\n", rule, fmt.Sprintf(format, arguments...))
		}
	}
}

func (a *attempt) String() string {
	return fmt.Sprintf("{%s %s %s to %s %s at %d %v %s}", a.id, a.source, a.startTime.Format("04:05.000"), a.endTime.Format("04:05.000"), a.outcome, a.offset, a.conditions, a.detail)
}

// checkRecord reports whether the record breaks no rule.
func checkRecord(reader *client.Client) bool {
	record.Lock()
	defer record.Unlock()
	c := checker{recordsByID: map[string][]client.Record{}, attemptsByID: map[string][]*attempt{}, violationCounts: map[string]int{}}
	cursor := retryUntilSuccess(func(ctx context.Context) (client.Cursor, error) { return reader.GetCursor(ctx, cursorName) })
	for page := (client.Page{EndOffset: 1}); page.NextOffset < page.EndOffset; c.log = append(c.log, page.Records...) {
		page = retryUntilSuccess(func(ctx context.Context) (client.Page, error) {
			return reader.Read(ctx, client.ReadRequest{From: page.NextOffset, Limit: 10_000, Consistency: client.ConsistencyLeader})
		})
	}
	for _, stored := range c.log {
		c.recordsByID[string(stored.Data)] = append(c.recordsByID[string(stored.Data)], stored)
	}
	outcomeCounts := map[string]int{}
	for _, sent := range record.attempts {
		c.attemptsByID[sent.id] = append(c.attemptsByID[sent.id], sent)
		outcomeCounts[sent.source+"/"+string(sent.outcome)]++
	}
	c.checkOutcomes()
	c.checkVersions(retryUntilSuccess(reader.ListTopics))
	c.checkFences()
	c.checkCursor(uint64(cursor.NextOffset))
	c.checkStreams()
	fmt.Println("events", len(c.log), "attempts", outcomeCounts, "reads of versions", len(record.versions), "epochs", len(record.epochs), "cursor", cursor.NextOffset, "violations", c.violationCounts)
	return len(c.violationCounts) == 0
}

func (c *checker) checkOutcomes() {
	for id, attempts := range c.attemptsByID {
		stored, mayBeStored := c.recordsByID[id], false
		for _, sent := range attempts {
			mayBeStored = mayBeStored || sent.outcome == outcomeStored || sent.outcome == outcomeUnknown
			c.expect(sent.outcome != outcomeStored || len(stored) > 0 && (sent.offset < 0 || sent.offset == int64(stored[0].Offset)), "receipt", "the log lacks %v", sent)
			c.expect(sent.outcome != outcomePermanent || len(stored) == 0, "permanent-failure", "the log has %v", attempts)
			c.expect(sent.outcome != outcomeConflict || !slices.ContainsFunc(attempts, func(earlier *attempt) bool {
				return earlier.outcome == outcomeStored && earlier.endTime.Before(sent.startTime)
			}), "retry", "a conflict follows a receipt: %v", attempts)
		}
		c.expect(mayBeStored || len(stored) == 0, "refusal", "the log has %v", attempts)
		c.expect(len(stored) == 0 || slices.EqualFunc(stored, attempts[0].events, func(actual client.Record, expected client.Event) bool {
			return formatSubject(actual.Event) == formatSubject(expected) && actual.Version == expected.Version && int(actual.Offset-stored[0].Offset) < len(stored)
		}), "atomicity", "the log has %d events of %v", len(stored), attempts)
	}
}

// checkRegister checks that reads of a value that only rises are linearizable. writes has the times between which each value was set.
func (c *checker) checkRegister(rule string, reads, writes []observation) {
	finished := slices.Concat(reads, writes)
	sort.Slice(finished, func(i, j int) bool { return finished[i].endTime.Before(finished[j].endTime) })
	sort.Slice(reads, func(i, j int) bool { return reads[i].startTime.Before(reads[j].startTime) })
	highest := map[string]uint64{}
	for _, read := range reads {
		for ; len(finished) > 0 && finished[0].endTime.Before(read.startTime); finished = finished[1:] {
			highest[finished[0].subject] = max(highest[finished[0].subject], finished[0].value)
		}
		c.expect(read.value >= highest[read.subject], rule, "%q was %d after it was %d", read.subject, read.value, highest[read.subject])
	}
}

func (c *checker) checkVersions(topics []client.Topic) {
	isVersioned, firstSendTimes := map[string]bool{}, map[string][]time.Time{}
	for _, topic := range topics {
		isVersioned[topic.Name] = topic.IsVersioned
	}
	for _, stored := range c.log {
		if c.expect(isVersioned[stored.Topic] == (stored.Version > 0), "versioned-topic", "offset %d in topic %s has version %d", stored.Offset, stored.Topic, stored.Version); stored.Version > 0 {
			subject := formatSubject(stored.Event)
			firstSendTimes[subject] = append(firstSendTimes[subject], c.attemptsByID[string(stored.Data)][0].startTime)
			c.expect(stored.Version == uint64(len(firstSendTimes[subject])), "consecutive-versions", "offset %d has version %d of %s", stored.Offset, stored.Version, subject)
		}
	}
	wasSentBefore := func(subject string, version uint64, limit time.Time) bool {
		return version == 0 || version <= uint64(len(firstSendTimes[subject])) && firstSendTimes[subject][version-1].Before(limit)
	}
	for _, read := range record.versions {
		c.expect(wasSentBefore(read.subject, read.value, read.endTime), "uncommitted-read", "a read had version %d of %s", read.value, read.subject)
	}
	var writes []observation
	for _, sent := range record.attempts {
		hasRival := false
		for _, event := range sent.events {
			if hasRival = hasRival || wasSentBefore(formatSubject(event), event.Version, sent.endTime); sent.outcome == outcomeStored && event.Version > 0 {
				writes = append(writes, observation{subject: formatSubject(event), value: event.Version, endTime: sent.endTime})
			}
		}
		// Each expected version was read, so only a stored rival may defeat it. A Kafka record has only this attempt.
		isConflict := sent.outcome == outcomeConflict || sent.outcome == outcomePermanent
		c.expect(!isConflict || hasRival, "conflict-without-winner", "%v", sent)
	}
	c.checkRegister("stale-version", record.versions, writes)
}

func (c *checker) checkFences() {
	c.checkRegister("falling-epoch", record.epochs, nil)
	highestEpochs, endOffsets := map[string]uint64{}, map[client.Fence]client.Offset{}
	for _, stored := range c.log {
		if stored.Topic == fencedTopic {
			fence := c.attemptsByID[string(stored.Data)][0].conditions.Fence
			c.expect(fence.Epoch >= highestEpochs[fence.Name], "epoch-order", "offset %d has %v after epoch %d", stored.Offset, fence, highestEpochs[fence.Name])
			highestEpochs[fence.Name], endOffsets[fence] = fence.Epoch, stored.Offset+1
		}
	}
	isStarted := map[client.Fence]bool{}
	for _, started := range record.epochs {
		current := client.Fence{Name: started.subject, Epoch: started.value}
		c.expect(!isStarted[current], "shared-epoch", "two starts returned %v", current)
		isStarted[current] = true
		for fence, endOffset := range endOffsets {
			c.expect(fence.Name != current.Name || fence.Epoch >= current.Epoch || started.endOffset == 0 || endOffset <= started.endOffset,
				"fence", "%v is stored up to offset %d, and the log ended at %d after the start of %v", fence, endOffset, started.endOffset, current)
		}
	}
}

// checkCursor takes an offset that the cursor had before the log was read.
func (c *checker) checkCursor(finalOffset uint64) {
	stepCounts, nextOffset := map[uint64]int{}, client.Offset(0)
	var writes []observation
	for _, stored := range c.log {
		if stored.Topic == movedTopic {
			sent := c.attemptsByID[string(stored.Data)][0]
			c.expect(sent.conditions.Cursor.From >= nextOffset, "cursor-order", "%v follows a move to %d", sent, nextOffset)
			nextOffset = sent.conditions.Cursor.To
			if stepCounts[uint64(nextOffset-1)]++; sent.outcome == outcomeStored {
				writes = append(writes, observation{value: uint64(nextOffset), endTime: sent.endTime})
			}
		}
	}
	for _, save := range record.saves {
		stepCounts[save.value]++
		c.expect(stepCounts[save.value] == 1, "cursor-race", "a save and another write both advanced the cursor from %d", save.value)
		writes = append(writes, observation{value: save.value + 1, endTime: save.endTime})
	}
	for _, save := range record.unknownSaves {
		stepCounts[save.value]++
	}
	for offset := range finalOffset {
		c.expect(stepCounts[offset] > 0, "cursor-gap", "no write advanced the cursor from %d", offset)
	}
	c.checkRegister("stale-cursor", record.cursorReads, writes)
}

// checkStreams checks that the log has a prefix of each producer's appends, in order.
func (c *checker) checkStreams() {
	previousIDs := map[string]string{}
	for _, sent := range record.attempts {
		if strings.HasPrefix(sent.id, "stream") {
			stream := sent.id[:strings.LastIndexByte(sent.id, '-')]
			if stored, previousID := c.recordsByID[sent.id], previousIDs[stream]; len(stored) > 0 && previousID != "" {
				previous := c.recordsByID[previousID]
				c.expect(len(previous) > 0 && previous[0].Offset < stored[0].Offset, "stream-order", "%v is stored, and not after %v", sent, c.attemptsByID[previousID])
			}
			previousIDs[stream] = sent.id
		}
	}
}
