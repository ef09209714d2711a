//go:build integration

package e2e

import (
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/kafkaapi"
)

func runProducerProcess(t *testing.T, process *testProcess, values []string) {
	process.writeInput(strings.Join(values, "\n"))
	requireNoError(t, process.stdin.Close())
	process.waitForExit(0, "")
}

func watchConsumerProcess(t *testing.T, process *testProcess) (stop func() []string) {
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(regexp.MustCompile(`(?m)^`+kafkaValuePrefix+`.*\n`).ReplaceAllString(process.readOutput(), ""))
		}
	})
	return func() []string {
		process.sendSignal(syscall.SIGTERM)
		process.waitForExit(0, "")
		return regexp.MustCompile(`(?m)^`+kafkaValuePrefix+`.*`).FindAllString(process.readOutput(), -1)
	}
}

func startKcat(t *testing.T, c kafkaCluster, arguments ...string) *testProcess {
	command := []string{"kcat", "-b", c.seed, "-q", "-u", "-E"} // Without -E, kcat exits when it has no connection.
	if c.tlsConfig != nil {
		command = append(command, "-X", "security.protocol=SASL_SSL", "-X", "ssl.ca.location="+c.credentials.CAFile,
			"-X", "sasl.mechanism=PLAIN", "-X", "sasl.username=kcat", "-X", "sasl.password="+c.token)
	}
	return startProcess(t, append(command, arguments...))
}

func TestKafkaWithKcat(t *testing.T) {
	testKafkaLibrary(t, kafkaLibrary{
		produceValues: func(t *testing.T, c kafkaCluster, codec string, values []string) {
			runProducerProcess(t, startKcat(t, c, "-P", "-t", kafkaapi.Topic, "-X", "enable.idempotence=true", "-X", "compression.codec="+codec), values)
		},
		startConsumer: func(t *testing.T, c kafkaCluster) func() []string {
			return watchConsumerProcess(t, startKcat(t, c, "-G", kafkaGroup, "-X", "auto.offset.reset=earliest", "-X", "heartbeat.interval.ms=200", kafkaapi.Topic))
		},
	})
}

// startKafkaJS needs `npm ci` in testdata/kafkajs.
func startKafkaJS(t *testing.T, c kafkaCluster, action, argument string) *testProcess {
	script, err := filepath.Abs("testdata/kafkajs/client.js")
	requireNoError(t, err)
	source := c.credentials
	return startProcess(t, []string{"node", script, c.seed, action, argument}, "CA_FILE="+source.CAFile, "TOKEN_FILE="+source.TokenFile)
}

func TestKafkaWithKafkaJS(t *testing.T) {
	testKafkaLibrary(t, kafkaLibrary{
		produceValues: func(t *testing.T, c kafkaCluster, codec string, values []string) {
			runProducerProcess(t, startKafkaJS(t, c, "produce", codec), values)
		},
		startConsumer: func(t *testing.T, c kafkaCluster) func() []string {
			return watchConsumerProcess(t, startKafkaJS(t, c, "consume", kafkaGroup))
		},
	})
}
