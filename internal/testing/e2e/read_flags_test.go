package e2e

import (
	"strings"
	"testing"
)

func TestOnlyReadVariablesSelectEvents(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	runWithVariables := func(arguments string) string {
		process := startProcess(t, append([]string{cluster.config.Executable}, strings.Fields(arguments)...),
			"QUORLOG_CLUSTER_FILE="+cluster.ManifestPath(), "QUORLOG_TIMEOUT="+waitTimeout.String(), "QUORLOG_KEY=DE-1", "QUORLOG_KEY_BASE64=AA==",
			"QUORLOG_TOPIC=scans", "QUORLOG_HEADER=depot=7", "QUORLOG_PARTITION=0/256", "QUORLOG_UNTIL=2001-01-01T00:00:00Z")
		process.waitForExit(0, "")
		return process.readOutput()
	}
	cluster.runCommand("append", "--key", "DE-2", "first")
	runWithVariables("append second")
	for arguments, expected := range map[string]string{
		"read":                            "first\nsecond\n",
		"tail --cursor billing --limit 2": "first\nsecond\n",
		"read --topic scans --key DE-1":   "second\n",
	} {
		if output := runWithVariables(arguments); output != expected {
			t.Errorf("%s printed %q, expected %q", arguments, output, expected)
		}
	}
	reader := startProcess(t, []string{cluster.config.Executable, "read"},
		"QUORLOG_CLUSTER_FILE="+cluster.ManifestPath(), "QUORLOG_TIMEOUT="+waitTimeout.String(), "QUORLOG_READ_KEY=DE-2")
	if reader.waitForExit(0, ""); reader.readOutput() != "first\n" {
		t.Errorf("read with QUORLOG_READ_KEY printed %q, expected only the first event", reader.readOutput())
	}
}

func TestReadAndTailWarnOfAnUnknownTopic(t *testing.T) {
	t.Parallel()
	const warning = `warning: topic "scans" does not exist`
	cluster := startSecureCluster(t)
	cluster.startCommand("read", "--topic", "scans").waitForExit(0, warning)
	tail := cluster.startCommand("tail", "--topic", "scans", "--from", "0", "--limit", "1")
	tail.waitForOutput(warning)
	cluster.runCommand("append", "--topic", "scans", "loaded")
	tail.waitForExit(0, "loaded")
	for _, topic := range []string{"scans", "events"} {
		if output := cluster.runCommand("read", "--topic", topic); output != "loaded\n" {
			t.Errorf("read --topic %s printed %q, expected only the event", topic, output)
		}
	}
}
