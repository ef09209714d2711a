package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

var (
	keyEventCount = flag.Uint64("key-events", 10_000_000, "events in the log of BenchmarkKeyLookup")
	keyDirectory  = flag.String("key-directory", "", "absolute directory in which BenchmarkKeyLookup keeps its log for later runs with the same -key-events")
	keyExecutable = flag.String("key-cli", "quorlog", "command that BenchmarkKeyLookup times as the CLI; the default is the test binary, which starts more slowly")
)

// BenchmarkKeyLookup looks up random keys while the cluster takes peak load, and verifies every answer.
func BenchmarkKeyLookup(b *testing.B) {
	config := planCluster(b, localcluster.Config{
		VoterCount: 3, FollowerCount: 1, GatewayCount: 1,
		WrapCommand: func(member localcluster.Member) []string {
			return append(member.Command, "--cache-size", "64GiB", "--cache-write-rate", "8GiB")
		},
	})
	if *keyDirectory != "" {
		config.Directory = *keyDirectory
	}
	cluster, workload := startPlannedCluster(b, config), keyWorkload{eventCount: client.Offset(*keyEventCount)}
	follower, gateway := cluster.GetMember("follower-1"), cluster.GetMember("gateway-1")
	leader, replicas := cluster.findLeader()
	last, err := connectToMember(b, gateway).Read(b.Context(), client.ReadRequest{Limit: 1})
	requireNoError(b, err)
	workload.fillLog(b, cluster.GetMember(leader), last.EndOffset)
	status := cluster.waitForKeyIndex(follower.Name, workload.eventCount)
	b.Logf("the index has %d runs and %.2f bytes for each of %d events", status.RunCount, float64(status.DiskBytes)/float64(status.EndOffset), status.EndOffset)
	(&filledCluster{directory: config.Directory}).dropPageCache(b)

	ctx, stopLoad := context.WithCancel(b.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	producer := connectToMember(b, cluster.GetMember(leader)).NewProducer(client.ProducerConfig{})
	load.Go(func() { workload.appendPeakLoad(ctx, b, producer, max(last.EndOffset, workload.eventCount)) })
	for _, route := range []struct {
		name   string
		lookup keyLookup
	}{
		{"http-follower", newHTTPKeyLookup(follower)}, {"client", newClientKeyLookup(b, follower)}, {"http-gateway", newHTTPKeyLookup(gateway)},
		{"http-voter", newHTTPKeyLookup(cluster.GetMember(replicas[0]))}, {"cli", workload.newCommandKeyLookup(cluster, *keyExecutable)},
	} {
		b.Run(route.name+"/parcel", func(b *testing.B) { workload.measureLookups(b, route.lookup, 0, parcelClassCount) })
		b.Run(route.name+"/pallet", func(b *testing.B) { workload.measureLookups(b, route.lookup, palletClass, 1) })
		b.Run(route.name+"/depot", func(b *testing.B) { workload.measureLookups(b, route.lookup, depotClass, 1) })
	}
}

// appendPeakLoad continues the workload from offset from, with one event of the standard size in each append.
func (w keyWorkload) appendPeakLoad(ctx context.Context, b *testing.B, producer *client.Producer, from client.Offset) {
	data, startTime := loadgen.GenerateEventData(4096, loadgen.MeanEventBytes), time.Now()
	var err error
	count := 0
	for ; ctx.Err() == nil && err == nil; count++ {
		time.Sleep(time.Until(startTime.Add(time.Duration(count) * time.Second / loadgen.PeakRate)))
		offset := from + client.Offset(count)
		scan := w.buildEvent(offset)
		scan.Data = append(scan.Data, data[count%len(data)]...)
		err = producer.Append(b.Context(), fmt.Sprint("scan/", offset), nil, scan)
	}
	if err := errors.Join(err, producer.Close(b.Context())); err != nil {
		b.Error(err)
	}
	b.Logf("the load was %.0f appends a second", float64(count)/time.Since(startTime).Seconds())
}

// measureLookups uses the keys of random events of classCount classes.
func (w keyWorkload) measureLookups(b *testing.B, lookup keyLookup, firstClass, classCount client.Offset) {
	var durations []time.Duration
	for b.Loop() {
		offset := rand.N(w.eventCount/keyClassCount)*keyClassCount + firstClass + rand.N(classCount)
		startTime := time.Now()
		page := lookup(b, w.getKey(offset), 0)
		for w.checkCoverage(page) != nil {
			next := lookup(b, w.getKey(offset), page.NextOffset)
			page = keyPage{append(page.Events, next.Events...), next.NextOffset}
		}
		durations = append(durations, time.Since(startTime))
		requireNoError(b, w.checkEvents(offset, page))
	}
	slices.Sort(durations)
	for _, percentile := range []int{50, 99} {
		b.ReportMetric(float64(loadgen.ToMilliseconds(durations[len(durations)*percentile/100])), fmt.Sprintf("p%d-ms", percentile))
	}
}
