package httpapi

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func formatExpectedLine(requestID string) string {
	return strings.Replace(formatLine(requestID), "{", `{"expect_stored":true,`, 1)
}

func TestAfterMustNameALineOfItsRequest(t *testing.T) {
	log := servicetest.NewLog()
	server := startServer(t, log.NewBackend())
	expectLines(t, server.sendRequest("POST", "/v1/appends", formatLine("old")), `"offset":0`)
	body := formatLine(`a","after":"old`) + formatLine(`b","after":"a`) + formatLine(`c","after":"later`) + formatLine("later") +
		formatLine(`d","after_any":"old`) + formatLine(`e","after":"d","after_any":"old`) + formatLine(`f","after_any":"a`)
	expectLines(t, server.sendRequest("POST", "/v1/appends", body),
		"after_any", "predecessor_missing", "after_any", `"offset":1`, `"offset":2`, "give one of them", "predecessor_missing")
	expectRequestIDs(t, log, "old", "later", "d")
}

func TestExpectedLineComparesEventsAndStoresNothing(t *testing.T) {
	log := servicetest.NewLog()
	server := startServer(t, log.NewBackend())
	other, _ := event.NewAppend("other", "", event.Event{Data: []byte("another writer's")})
	defer time.AfterFunc(50*time.Millisecond, func() { log.Append(other, time.Now().Add(time.Second), func(event.Receipt, error) {}) }).Stop()
	expectLines(t, server.sendRequest("POST", "/v1/appends", formatExpectedLine("other")+formatLine(`a","after":"other`)+formatLine("own")),
		"request_id_conflict", "predecessor_missing", `"offset":1`)
	body := formatExpectedLine("own") + formatLine(`b","after":"own`) + formatLine("") + formatExpectedLine("absent") + formatLine(`c","after":"absent`)
	expectLines(t, server.sendRequest("POST", "/v1/appends", body), `"duplicate":true`, `"offset":2`, "invalid_request", "predecessor_missing", "predecessor_missing")
	expectRequestIDs(t, log, "other", "own", "b")
}

func TestRecentIDsKeepTheDocumentedDistance(t *testing.T) {
	var recent recentIDs
	for index := range maxPredecessorDistance + 2 {
		recent.add(fmt.Sprint(index))
	}
	for index, expected := range map[int]bool{1: false, 2: true, maxPredecessorDistance + 1: true, maxPredecessorDistance + 2: false} {
		if recent.contains(fmt.Sprint(index)) != expected {
			t.Errorf("contains(%d) is %t, expected %t", index, !expected, expected)
		}
	}
}
