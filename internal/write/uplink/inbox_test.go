package uplink

import (
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestAppendsDoNotWaitForTheMutexAndKeepTheirOrder(t *testing.T) {
	t.Parallel()
	const appendCount = 100
	client := newTestCluster(t).startGateway(t.Context())
	var results []<-chan appendResult
	client.mutex.Lock()
	for number := range appendCount {
		if number == appendCount/2 {
			client.mutex.Unlock()
		}
		results = append(results, startAppend(client, fmt.Sprint(number)))
	}
	for number, result := range results {
		requireOffset(t, result, event.Offset(number+1))
	}
	if byteCount := client.inbox.byteCount.Load(); byteCount != 0 {
		t.Errorf("the empty inbox counts %d bytes", byteCount)
	}
}
