package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// compareAppendingNeighbours uses voters with two threads. These neighbours need no old events.
func compareAppendingNeighbours(gatewayFlags ...string) func(*testing.B) {
	return func(b *testing.B) {
		config := planCluster(b, localcluster.Config{VoterCount: 5, GatewayCount: 2, WrapCommand: func(member localcluster.Member) []string {
			if member.Role == service.RoleVoter {
				return append(member.Command, "--threads", "2")
			}
			return append(member.Command, gatewayFlags...)
		}})
		c := &backlogCluster{kafkaCluster: connectToKafka(startPlannedCluster(b, config)), events: loadgen.GenerateEventData(4*quietRate, 500)}
		b.Run("slow-sender", c.compareLatency(256, c.sendSlowly))
		b.Run("flood", c.compareLatency(1, c.sendFlood))
		b.Run("kafka-producer", c.compareLatency(1, c.produceWithKafka))
		b.Run("large-appends", c.compareLatency(1, c.sendLargeAppends))
	}
}

// sendWithoutPause appends events repeatedly, with eight times the default window.
func (c *backlogCluster) sendWithoutPause(ctx context.Context, events []client.Event) {
	connection := connectToMember(c.t, c.GetMember("gateway-1"))
	defer connection.Close()
	producer := connection.NewProducer(client.ProducerConfig{MaxPendingBytes: 8 * client.DefaultMaxPendingBytes})
	for index := 0; ctx.Err() == nil; index++ {
		events[0].Data = c.events[index%len(c.events)]
		c.recordResult(ctx, 0, producer.Append(ctx, rand.Text(), func(_ client.Receipt, err error) { c.recordResult(ctx, len(events), err) }, events...))
	}
}

func (c *backlogCluster) sendFlood(ctx context.Context, _ int) {
	c.sendWithoutPause(ctx, make([]client.Event, 1))
}

func (c *backlogCluster) sendLargeAppends(ctx context.Context, _ int) {
	const maxEventBytes = 400 // event.MaxAppendEvents of them fit into one append.
	events := make([]client.Event, event.MaxAppendEvents)
	for index := range events {
		data := c.events[index%len(c.events)]
		events[index].Data = data[:min(len(data), maxEventBytes)]
	}
	c.sendWithoutPause(ctx, events)
}

// slowReader returns one byte every 10 ms.
type slowReader struct{ io.Reader }

func (r slowReader) Read(target []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return r.Reader.Read(target[:1])
}

// sendSlowly uses the quiet producer's gateway, since an unfinished request reaches no other member.
func (c *backlogCluster) sendSlowly(ctx context.Context, _ int) {
	for ctx.Err() == nil {
		c.recordResult(ctx, 1, postSlowly(ctx, c.GetMember("gateway-2").HTTPURL, c.events[0][:100]))
	}
}

func postSlowly(ctx context.Context, serverURL string, data []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, serverURL+"/v1/events", slowReader{bytes.NewReader(data)})
	if err != nil {
		return err
	}
	request.Header.Set("Idempotency-Key", rand.Text())
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("the status of a slow append is %s", response.Status)
	}
	return nil
}
