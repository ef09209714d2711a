// Command conditional_load races conditional appends over the Go client, HTTP and Kafka, records all results, and checks them against the log.
// It replaces programs/load in random_faults.py if LOAD names it, and ends when standard input has the line "finish".
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/quorlog/quorlog/client"
)

type member struct{ Name, Role, IP string }

var (
	adminDirectory = flag.String("credentials", "", "admin credentials directory")
	maxRate        = flag.Int("max-rate", 0, "quota of the writers' token in events a second, which needs -credentials; 0 for none")
	setting        = flag.String("setting", "", "NAME=VALUE of a setting to change first")

	members          []member
	adminCredentials client.Credentials
	credentials      client.Credentials
	tlsConfig        *tls.Config
)

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func pickOne[T any](list ...T) T { return list[rand.IntN(len(list))] }

// pickMemberIP takes the first letters of roles.
func pickMemberIP(roles string) string {
	for {
		if candidate := pickOne(members...); strings.Contains(roles, candidate.Role[:1]) {
			return candidate.IP
		}
	}
}

func newClient(roles string, credentials client.Credentials) *client.Client {
	created, err := client.New(client.Config{Servers: []string{pickMemberIP(roles) + ":7400", pickMemberIP("g") + ":7400"}, Credentials: credentials, FailFast: rand.IntN(4) == 0})
	requireSuccess(err)
	return created
}

func callWithTimeout[T any](timeout time.Duration, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return call(ctx)
}

func retryUntilSuccess[T any](call func(context.Context) (T, error)) T {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		result, err := callWithTimeout(10*time.Second, call)
		if err == nil || time.Now().After(deadline) {
			requireSuccess(err)
			return result
		}
	}
}

func loadCredentials() {
	adminCredentials = client.NewDirectoryCredentials(*adminDirectory)
	if credentials = adminCredentials; *adminDirectory == "" {
		return
	}
	certificates, err := os.ReadFile(credentials.CAFile)
	requireSuccess(err)
	tlsConfig = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "localhost"}
	tlsConfig.RootCAs.AppendCertsFromPEM(certificates)
	if *maxRate > 0 {
		credentials.TokenFile = filepath.Join(*adminDirectory, "depot.token")
		retryUntilSuccess(func(ctx context.Context) ([]byte, error) {
			return exec.CommandContext(ctx, os.Getenv("QUORLOG"), "token", "create", "--name", "depot", "--scope", "append,read", "--max-rate", fmt.Sprint(*maxRate),
				"--output", credentials.TokenFile, "--credentials", *adminDirectory, "--servers", pickMemberIP("v")+":7400").Output()
		})
	}
	token, err := os.ReadFile(credentials.TokenFile)
	requireSuccess(err)
	credentials.Token, credentials.TokenFile = strings.TrimSpace(string(token)), ""
}

func main() {
	flag.Parse()
	encodedMembers, err := os.ReadFile("members.json")
	requireSuccess(err)
	requireSuccess(json.Unmarshal(encodedMembers, &members))
	loadCredentials()
	admin := newClient("v", adminCredentials)
	if name, value, exists := strings.Cut(*setting, "="); exists {
		retryUntilSuccess(func(ctx context.Context) (client.Setting, error) { return admin.SetSetting(ctx, name, value) })
	}
	for _, topic := range versionedTopics {
		retryUntilSuccess(func(ctx context.Context) (client.Topic, error) { return admin.CreateVersionedTopic(ctx, topic, 1) })
	}
	retryUntilSuccess(func(ctx context.Context) (client.Topic, error) { return admin.CreateTopic(ctx, orderedTopic, 1) })
	owner := newClient("v", credentials)
	retryUntilSuccess(func(ctx context.Context) (client.Cursor, error) { return owner.SaveCursor(ctx, cursorName, 0) })

	ctx, stop := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	startWorkers := func(count int, runWorker func(context.Context)) {
		for range count {
			workers.Go(func() { runWorker(ctx) })
		}
	}
	startWorkers(18, raceForVersions)
	startWorkers(3, raceOverKafka)
	startWorkers(6, writeWithFence)
	startWorkers(5, advanceCursor)
	startWorkers(1, raceTopicCreation)
	startWorkers(2, produceInOrder)
	startWorkers(2, produceOverKafka)
	fmt.Println("STARTED", time.Now().UnixNano())
	for input := bufio.NewScanner(os.Stdin); input.Scan() && input.Text() != "finish"; {
	}
	stop()
	workers.Wait()
	if !checkRecord(newClient("v", adminCredentials)) {
		os.Exit(1)
	}
}
