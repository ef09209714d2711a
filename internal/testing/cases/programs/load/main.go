// Command load drives a cluster over the Go client, HTTP and Kafka, records all results and checks the record.
// Standard input takes the commands "outage START END" in Unix nanoseconds, "stop-writers" and "finish".
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/client"
)

type member struct{ Name, Role, IP string }

var (
	credentialsDirectory = flag.String("credentials", "", "admin credentials directory")
	loadScale            = flag.Float64("scale", 1, "multiplier of all rates")
	bulkRate             = flag.Float64("bulk", 2000, "appends a second of each producer at intensity 1")
	hasKafka             = flag.Bool("kafka", true, "use Kafka clients")
	members              atomic.Pointer[[]member]
	startTime            = time.Now()
	intensity            atomic.Int64 // In percent.
	tlsConfig            *tls.Config
	adminToken           string
	httpClient           *http.Client
	writerContext        context.Context
	readerContext        context.Context
	writers, readers     sync.WaitGroup
)

func getElapsed() time.Duration { return time.Since(startTime) }

// runningTime is getElapsed without the stalls of this process, such as when a hypervisor withholds its CPUs.
var runningTime atomic.Int64

func getRunningTime() time.Duration { return time.Duration(runningTime.Load()) }

func countRunningTime() {
	const interval = 50 * time.Millisecond
	for range time.Tick(interval) { // A ticker drops the ticks that its reader misses.
		runningTime.Add(int64(interval))
	}
}

var reportMutex sync.Mutex
var violationCounts, statistics = map[string]int{}, map[string]int{}

func reportViolation(kind, format string, arguments ...any) {
	reportMutex.Lock()
	defer reportMutex.Unlock()
	if violationCounts[kind]++; violationCounts[kind] <= 4 {
		fmt.Printf("VIOLATION %s (at %.2f): %.700s\n", kind, getElapsed().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func reportNote(kind, format string, arguments ...any) {
	reportMutex.Lock()
	defer reportMutex.Unlock()
	if statistics["note "+kind]++; statistics["note "+kind] <= 2 {
		fmt.Printf("NOTE %s (at %.2f): %.500s\n", kind, getElapsed().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func addCount(name string, count int) {
	reportMutex.Lock()
	statistics[name] += count
	reportMutex.Unlock()
}

func loadMembers() {
	var list []member
	if data, err := os.ReadFile("members.json"); err == nil && json.Unmarshal(data, &list) == nil {
		members.Store(&list)
	}
}

// listMembers takes the first letters of roles.
func listMembers(roles string) (list []member) {
	for _, candidate := range *members.Load() {
		if strings.Contains(roles, candidate.Role[:1]) {
			list = append(list, candidate)
		}
	}
	return list
}

func pickOne[T any](list ...T) T          { return list[rand.IntN(len(list))] }
func drawChance(probability float64) bool { return rand.Float64() < probability }
func pickMember(roles string) member {
	for {
		if list := listMembers(string(pickOne([]byte(roles)...))); len(list) > 0 {
			return pickOne(list...)
		}
	}
}

func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// waitForTurn paces a writer at the current intensity.
func waitForTurn(meanInterval time.Duration) bool {
	for intensity.Load() == 0 {
		if !sleepFor(writerContext, 20*time.Millisecond) {
			return false
		}
	}
	factor := 100 / float64(max(intensity.Load(), 10)) / *loadScale
	return sleepFor(writerContext, time.Duration(rand.ExpFloat64()*float64(meanInterval)*factor)) && writerContext.Err() == nil
}

func newClient(roles string, config client.Config) *client.Client {
	for range 4 {
		config.Servers = append(config.Servers, pickMember(roles).IP+":7400")
	}
	config.Credentials = client.NewDirectoryCredentials(*credentialsDirectory)
	created, err := client.New(config)
	if err != nil {
		panic(err)
	}
	return created
}

type response struct {
	status int // 0 without a complete response.
	body   []byte
	code   string
}

func openRequest(ctx context.Context, target member, token, method, path string, body []byte, headers ...string) (*http.Response, error) {
	scheme := "http"
	if tlsConfig != nil {
		scheme = "https"
	}
	var reader io.Reader
	if body != nil {
		reader = struct{ io.Reader }{bytes.NewReader(body)} // Without GetBody, net/http does not repeat the request.
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+"://"+target.IP+":7401"+path, reader)
	if err != nil {
		panic(err)
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	return httpClient.Do(request)
}

func sendWithToken(target member, token string, timeout time.Duration, method, path string, body []byte, headers ...string) (result response) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	reply, err := openRequest(ctx, target, token, method, path, body, headers...)
	if err != nil {
		return response{code: "transport"}
	}
	defer reply.Body.Close()
	if result.body, err = io.ReadAll(reply.Body); err != nil {
		return response{code: "transport"}
	}
	result.status, result.code = reply.StatusCode, "ok"
	if result.status >= 400 {
		var problem struct{ Code string }
		if json.Unmarshal(result.body, &problem) != nil || problem.Code == "" || result.status == 500 {
			reportViolation("error format", "%s %s on %s: %d %s", method, path, target.Name, result.status, result.body)
		}
		result.code = problem.Code
		if token == adminToken && (result.status == 400 || result.status == 401 || result.status == 403 || result.status == 409 || result.status == 413) && !bytes.Contains(result.body, []byte("follower")) {
			reportViolation("permanent error for a valid request", "%s %s on %s: %s", method, path, target.Name, result.body)
		}
	}
	return result
}

func sendRequest(target member, timeout time.Duration, method, path string, body []byte) response {
	return sendWithToken(target, adminToken, timeout, method, path, body)
}

func pickTimeout() time.Duration {
	return pickOne(30*time.Millisecond, 300*time.Millisecond, 2*time.Second, 7*time.Second, 7*time.Second, 12*time.Second)
}

func startAll(group *sync.WaitGroup, count int, run func(index int)) {
	for index := range count {
		group.Go(func() { run(index) })
	}
}

func waitForGroup(group *sync.WaitGroup, name string, timeout time.Duration) {
	done := make(chan struct{})
	go func() { group.Wait(); close(done) }()
	select {
	case <-done:
	case <-time.After(timeout):
		reportViolation("hang", "the %s did not end within %v", name, timeout)
		dumpGoroutines()
	}
}

func main() {
	flag.Parse()
	loadMembers()
	if *credentialsDirectory != "" {
		pool := x509.NewCertPool()
		authority, _ := os.ReadFile(*credentialsDirectory + "/ca.pem")
		pool.AppendCertsFromPEM(authority)
		token, _ := os.ReadFile(*credentialsDirectory + "/token")
		tlsConfig, adminToken = &tls.Config{RootCAs: pool, ServerName: "localhost"}, strings.TrimSpace(string(token))
	}
	httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: 8, DialContext: (&net.Dialer{Timeout: 3 * time.Second}).DialContext, TLSHandshakeTimeout: 5 * time.Second}}
	var stopWriters, stopReaders context.CancelFunc
	writerContext, stopWriters = context.WithCancel(context.Background())
	readerContext, stopReaders = context.WithCancel(context.Background())
	intensity.Store(100)
	go countRunningTime()
	go func() {
		for {
			time.Sleep(time.Duration(500+rand.IntN(3000)) * time.Millisecond)
			intensity.Store(pickOne[int64](0, 0, 10, 50, 100, 100, 100, 200, 400))
		}
	}()
	go func() {
		for range time.Tick(200 * time.Millisecond) {
			loadMembers()
		}
	}()
	createFixedTopics()
	startWriters()
	startReaders()
	startStateClients()
	if *hasKafka {
		startKafkaClients()
	}
	fmt.Printf("STARTED %d\n", startTime.UnixNano())
	for input := bufio.NewScanner(os.Stdin); input.Scan() && input.Text() != "finish"; {
		var start, end int64
		if _, err := fmt.Sscanf(input.Text(), "outage %d %d", &start, &end); err == nil {
			outages = append(outages, [2]time.Duration{time.Unix(0, start).Sub(startTime), time.Unix(0, end).Sub(startTime)})
		} else if input.Text() == "stop-writers" {
			stopWriters()
		}
	}
	stopWriters()
	waitForGroup(&writers, "writers", 60*time.Second)
	time.Sleep(time.Second)
	waitForTails()
	stopReaders()
	waitForGroup(&readers, "readers", 40*time.Second)
	checkRecord()
	reportMutex.Lock()
	var lines []string
	for name, count := range statistics {
		lines = append(lines, fmt.Sprintf("%s=%d", name, count))
	}
	sort.Strings(lines)
	fmt.Println("STATISTICS", strings.Join(lines, "; "))
	fmt.Println("RESULT", violationCounts)
	if len(violationCounts) > 0 {
		os.Exit(1)
	}
}
