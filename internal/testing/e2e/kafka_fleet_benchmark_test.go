package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

var (
	fleetRate        = flag.Int("fleet-rate", 210_000, "records a second of BenchmarkKafkaFleet")
	fleetSize        = flag.Int("fleet-size", 600, "producers of BenchmarkKafkaFleet")
	fleetProfilePath = flag.String("fleet-profile", "", "file for a CPU profile of one gateway in BenchmarkKafkaFleet")
)

// sumMetric adds the values of the series whose names and labels match pattern.
func sumMetric(b *testing.B, members localcluster.Members, pattern string) (sum float64) {
	series := regexp.MustCompile(`(?m)^` + pattern + `\S* (\S+)$`)
	for _, member := range members {
		text, err := member.SendRequest(b.Context(), http.MethodGet, "/metrics", nil)
		requireNoError(b, err)
		for _, match := range series.FindAllSubmatch(text, -1) {
			value, err := strconv.ParseFloat(string(match[1]), 64)
			requireNoError(b, err)
			sum += value
		}
	}
	return sum
}

// readFleetCounters returns counters by the unit of their rates.
func readFleetCounters(b *testing.B, members localcluster.Members) map[string]float64 {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	gateways := members.FilterByRole(service.RoleGateway)
	return map[string]float64{
		"producer-cores":   time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
		"gateway-cores":    sumMetric(b, gateways, "process_cpu_seconds_total"),
		"voter-cores":      sumMetric(b, members.FilterByRole(service.RoleVoter), "process_cpu_seconds_total"),
		"gateway-GCs/s":    sumMetric(b, gateways, "go_gc_duration_seconds_count"),
		"requests/s":       sumMetric(b, gateways, `quorlog_kafka_requests_total\{api="Produce"`),
		"pending-requests": sumMetric(b, gateways, "quorlog_kafka_produce_duration_seconds_sum"),
	}
}

func saveProfile(member localcluster.Member, seconds int, path string) error {
	response, err := http.Get(fmt.Sprint(member.HTTPURL, "/debug/pprof/profile?seconds=", seconds))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	return cmp.Or(err, os.WriteFile(path, profile, 0o600))
}

// BenchmarkKafkaFleet has 600 idempotent franz-go producers without linger send 210,000 records/s to one partition for 6 s,
// through five gateways. Every receipt is read back.
func BenchmarkKafkaFleet(b *testing.B) {
	const warmUpSeconds, measuredSeconds = 2, 6
	// The events and their results stay in this process, so a collection would delay the producers for long.
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	cluster := connectToKafka(startPlannedCluster(b, planCluster(b, localcluster.Config{VoterCount: 5, GatewayCount: 5})))
	events, newSender := generateMixedEvents(measuredSeconds**fleetRate), configureFranzSender(kgo.SliceRecord, kgo.ProducerLinger(0))
	senders := make([]sendFunc, *fleetSize)
	for index := range senders {
		senders[index] = newSender(cluster, index)
	}
	sendAtRate(b, senders, events[:len(senders)], len(senders))
	sendAtRate(b, senders, events[:warmUpSeconds**fleetRate], *fleetRate)

	var profiling sync.WaitGroup
	defer profiling.Wait()
	if *fleetProfilePath != "" {
		profiling.Go(func() {
			if err := saveProfile(cluster.GetMember("gateway-1"), measuredSeconds-1, *fleetProfilePath); err != nil {
				b.Error(err)
			}
		})
	}
	for b.Loop() {
		before, startTime := readFleetCounters(b, cluster.ListMembers()), time.Now()
		offsets, latencies := sendAtRate(b, senders, events, *fleetRate)
		seconds := time.Since(startTime).Seconds()
		for unit, value := range readFleetCounters(b, cluster.ListMembers()) {
			b.ReportMetric((value-before[unit])/seconds, unit)
		}
		slices.Sort(latencies)
		b.ReportMetric(float64(len(events))/seconds, "records/s")
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		cluster.requireEventsAt(offsets, events)
	}
}
