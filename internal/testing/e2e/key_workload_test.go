package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strconv"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// keyWorkload derives each event from its offset, so that the answer to any lookup is known. Each
// remainder of the offset by keyClassCount is a class of keys, whose events are spread over the whole log.
type keyWorkload struct{ eventCount client.Offset }

const (
	// A key of the first parcelClassCount classes has 1 to 50 events among the first eventCount, and one of palletClass has 250.
	parcelClassCount, palletClass = 6, 6
	// depotClass is one key, with an eighth of all events.
	depotClass, keyClassCount = 7, 8
	// keyPageEvents is the default limit of a page.
	keyPageEvents = 1000
)

// getPeriod returns the distance between the events with the key of offset.
func (w keyWorkload) getPeriod(offset client.Offset) client.Offset {
	eventsPerKey := [keyClassCount]client.Offset{1, 4, 8, 12, 20, 50, 250, w.eventCount}[offset%keyClassCount]
	return max(w.eventCount/eventsPerKey/keyClassCount, 1) * keyClassCount
}

func (w keyWorkload) getKey(offset client.Offset) string {
	return "DE" + strconv.FormatUint(1e9+uint64(offset%w.getPeriod(offset)), 10)
}

func (w keyWorkload) buildEvent(offset client.Offset) client.Event {
	scanID := strconv.FormatUint(rand.NewPCG(uint64(offset), 0).Uint64(), 16)
	return client.Event{Key: []byte(w.getKey(offset)), Data: []byte(`{"status":"in_transit","scan_id":"` + scanID + `"}`)}
}

// fillLog appends the events from offset from, which is the end of the log, in appends of 500.
func (w keyWorkload) fillLog(t testing.TB, member localcluster.Member, from client.Offset) {
	producer := connectToMember(t, member).NewProducer(client.ProducerConfig{})
	for events := make([]client.Event, 500); from < w.eventCount; from += client.Offset(len(events)) {
		for i := range events {
			events[i] = w.buildEvent(from + client.Offset(i))
		}
		requireNoError(t, producer.Append(t.Context(), fmt.Sprint("scan/", from), nil, events...))
	}
	requireNoError(t, producer.Close(t.Context()))
}

// keyPage is the answer to a lookup, in the form of the HTTP API.
type keyPage struct {
	Events     []keyEvent    `json:"events"`
	NextOffset client.Offset `json:"next_offset"`
}

type keyEvent struct {
	Offset    client.Offset
	Key, Data []byte
}

// checkCoverage verifies that page is full or covers the workload. A scan ends a page before that.
func (w keyWorkload) checkCoverage(page keyPage) error {
	if len(page.Events) < keyPageEvents && page.NextOffset < w.eventCount {
		return fmt.Errorf("the page has %d events and ends at offset %d, expected at least %d", len(page.Events), page.NextOffset, w.eventCount)
	}
	return nil
}

// checkEvents verifies that page has exactly the events with the key of offset, from the start of the log.
func (w keyWorkload) checkEvents(offset client.Offset, page keyPage) error {
	key, period := w.getKey(offset), w.getPeriod(offset)
	next := offset % period
	for _, actual := range page.Events {
		if actual.Offset != next || string(actual.Key) != key || !bytes.HasPrefix(actual.Data, w.buildEvent(next).Data) {
			return fmt.Errorf("the lookup of %s returned %s with %.80q at offset %d, expected offset %d", key, actual.Key, actual.Data, actual.Offset, next)
		}
		next += period
	}
	if next < page.NextOffset {
		return fmt.Errorf("the lookup of %s ends at offset %d with %d events, and the next one is at %d", key, page.NextOffset, len(page.Events), next)
	}
	return nil
}

// keyLookup fetches one page of a key through one interface.
type keyLookup func(t testing.TB, key string, from client.Offset) keyPage

func newHTTPKeyLookup(member localcluster.Member) keyLookup {
	return func(t testing.TB, key string, from client.Offset) (page keyPage) {
		response, err := httpClient.Get(fmt.Sprintf("%s/v1/events?key=%s&from=%d", member.HTTPURL, key, from))
		requireNoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("%s answered %s with error %v: %s", member.Name, response.Status, err, body)
		}
		requireNoError(t, json.Unmarshal(body, &page))
		return page
	}
}

func newClientKeyLookup(t testing.TB, member localcluster.Member) keyLookup {
	reader := connectToMember(t, member)
	return func(t testing.TB, key string, from client.Offset) keyPage {
		received, err := reader.Read(t.Context(), client.ReadRequest{From: from, Limit: keyPageEvents, Filter: client.Filter{Key: []byte(key)}})
		requireNoError(t, err)
		page := keyPage{NextOffset: received.NextOffset}
		for _, record := range received.Records {
			page.Events = append(page.Events, keyEvent{record.Offset, record.Key, record.Data})
		}
		return page
	}
}

// newCommandKeyLookup runs `quorlog read`, whose exit shows that it has covered the workload or reached its limit.
func (w keyWorkload) newCommandKeyLookup(cluster testCluster, executable string) keyLookup {
	return func(t testing.TB, key string, from client.Offset) (page keyPage) {
		output, err := exec.Command(executable, "read", "--cluster-file", cluster.ManifestPath(),
			"--key", key, "--from", fmt.Sprint(from), "--limit", fmt.Sprint(keyPageEvents), "--format", "jsonl").Output()
		requireNoError(t, err)
		for line := range bytes.Lines(output) {
			page.Events = append(page.Events, keyEvent{})
			requireNoError(t, json.Unmarshal(line, &page.Events[len(page.Events)-1]))
		}
		if len(page.Events) < keyPageEvents {
			page.NextOffset = w.eventCount
		}
		return page
	}
}

// waitForKeyIndex waits until the named follower's own index covers the log before endOffset.
func (c testCluster) waitForKeyIndex(name string, endOffset client.Offset) service.KeyIndexStatus {
	c.t.Helper()
	return *c.waitForStatus(func(s service.Status) bool {
		return s.KeyIndex.EndOffset >= endOffset && s.KeyIndex.MissingEventCount == 0
	}, name).KeyIndex
}
