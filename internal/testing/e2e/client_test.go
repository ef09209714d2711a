package e2e

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// connectClient returns a client that is closed when the test ends.
func connectClient(t testing.TB, config client.Config) *client.Client {
	t.Helper()
	config.Timeout = waitTimeout
	connected, err := client.New(config)
	requireNoError(t, err)
	t.Cleanup(func() { connected.Close() })
	return connected
}

// connectToMember returns a client that uses only that member.
func connectToMember(t testing.TB, member localcluster.Member) *client.Client {
	t.Helper()
	source := member.GetClientSource()
	return connectClient(t, client.Config{
		Servers: []string{member.Address}, DisableDiscovery: true, Credentials: client.Credentials{CAFile: source.CAFile, TokenFile: source.TokenFile},
		AllowUnpinnedReads: true,
	})
}

// readLog reads until an empty page, so the log must be idle.
func readLog(t testing.TB, member localcluster.Member) (records []client.Record) {
	t.Helper()
	reader := connectToMember(t, member)
	for {
		page, err := reader.Read(t.Context(), client.ReadRequest{From: client.Offset(len(records))})
		requireNoError(t, err)
		if len(page.Records) == 0 {
			return records
		}
		records = append(records, page.Records...)
	}
}

func requireLogData(t testing.TB, member localcluster.Member, expected ...string) {
	t.Helper()
	var actual []string
	for _, record := range readLog(t, member) {
		actual = append(actual, string(record.Data))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s has %d events that start with %.40q, expected %d that start with %.40q",
			member.Name, len(actual), actual[:min(len(actual), 5)], len(expected), expected[:min(len(expected), 5)])
	}
}
