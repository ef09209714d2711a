package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// quotaSender appends through one gateway as fast as it may until ctx ends, and reports each result.
type quotaSender func(ctx context.Context, c kafkaCluster, gateway localcluster.Member, report func(error))

func connectWithQuota(c kafkaCluster, gateway localcluster.Member) *client.Client {
	return connectClient(c.t, client.Config{Servers: []string{gateway.Address}, DisableDiscovery: true, Credentials: client.Credentials{CAFile: c.credentials.CAFile, Token: c.token}})
}

var quotaSenders = map[string]quotaSender{
	"http": func(ctx context.Context, c kafkaCluster, gateway localcluster.Member, report func(error)) {
		for transport := (&http.Transport{TLSClientConfig: c.tlsConfig}); ctx.Err() == nil; {
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, gateway.HTTPURL+"/v1/events", strings.NewReader(rand.Text()))
			request.Header = http.Header{"Authorization": {"Bearer " + strings.TrimSpace(c.token)}, "Idempotency-Key": {rand.Text()}}
			if response, err := transport.RoundTrip(request); err != nil {
				report(err)
			} else if _, err = io.Copy(io.Discard, response.Body); response.Body.Close() == nil && response.StatusCode == http.StatusCreated {
				report(err)
			}
		}
	},
	"append": func(ctx context.Context, c kafkaCluster, gateway localcluster.Member, report func(error)) {
		for connected := connectWithQuota(c, gateway); ctx.Err() == nil; {
			_, err := connected.Append(context.WithoutCancel(ctx), rand.Text(), client.Event{Data: []byte(rand.Text())})
			report(err)
		}
	},
	"producer": func(ctx context.Context, c kafkaCluster, gateway localcluster.Member, report func(error)) {
		producer := connectWithQuota(c, gateway).NewProducer(client.ProducerConfig{})
		for producer.Append(ctx, rand.Text(), func(_ client.Receipt, err error) { report(err) }, client.Event{Data: []byte(rand.Text())}) == nil {
		}
	},
	"kafka": func(ctx context.Context, c kafkaCluster, _ localcluster.Member, report func(error)) {
		for producer := c.newFranzClient(kgo.ClientID(rand.Text()), kgo.ProducerBatchMaxBytes(16<<10)); ctx.Err() == nil; {
			producer.Produce(ctx, kgo.StringRecord(rand.Text()), func(_ *kgo.Record, err error) { report(err) })
		}
	},
}

// BenchmarkQuota floods four gateways for 10 s with a token of 1,000 events a second, and reports each kind of client's share of that quota.
func BenchmarkQuota(b *testing.B) {
	const maxRate, duration = 1000, 10 * time.Second
	for _, names := range []string{"http", "append", "producer", "kafka", "append+producer+kafka"} {
		b.Run(names, func(b *testing.B) {
			cluster := connectToKafka(startPlannedCluster(b, planCluster(b, localcluster.Config{VoterCount: 3, GatewayCount: 4, IsSecure: true})))
			cluster = cluster.useNewToken("depot", "--scope=append", fmt.Sprint("--max-rate=", maxRate))
			ctx, cancel := context.WithTimeout(b.Context(), duration)
			defer cancel()
			var senders sync.WaitGroup
			storedCounts, failureCount := map[string]*atomic.Int64{}, atomic.Int64{}
			for name := range strings.SplitSeq(names, "+") {
				storedCount := new(atomic.Int64)
				storedCounts[name] = storedCount
				report := func(err error) {
					if deadline, _ := ctx.Deadline(); time.Now().Before(deadline) && err == nil {
						storedCount.Add(1)
					} else if time.Now().Before(deadline) && failureCount.Add(1) == 1 {
						b.Error(err)
					}
				}
				for index := range 4 {
					senders.Go(func() { quotaSenders[name](ctx, cluster, cluster.GetMember(fmt.Sprint("gateway-", 1+index)), report) })
				}
			}
			senders.Wait()
			for name, count := range storedCounts {
				b.ReportMetric(float64(count.Load())/maxRate/duration.Seconds(), name+"-share")
			}
		})
	}
}
