package uplink

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestEveryShardFollowsTheLeaderAndCloses(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	client := c.newShardedClient("gateway", voterShardCount)
	client.replaceAssignments(c.listAssignments())
	c.goroutines.Go(func() { client.Run(t.Context()) })
	appendOnConnection := func(number int) <-chan appendResult {
		request, result := makeAppend(fmt.Sprint(number), 10), make(chan appendResult, 1)
		request.ConnectionID = uint32(number)
		client.Append(request, time.Now().Add(testTimeout), func(receipt event.Receipt, err error) { result <- appendResult{receipt, err} })
		return result
	}
	for number := range 2 * voterShardCount {
		if number == voterShardCount {
			c.electLeader("b")
		}
		requireOffset(t, appendOnConnection(number), event.Offset(number))
	}
	client.Close()
	for number := range voterShardCount {
		if result := <-appendOnConnection(number); !errors.Is(result.err, problem.NoQuorum) {
			t.Errorf("after Close, connection %d got %+v and error %v, expected no_quorum", number, result.receipt, result.err)
		}
	}
}
