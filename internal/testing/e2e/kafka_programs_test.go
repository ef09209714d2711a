//go:build integration

package e2e

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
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
			if c.hasRequestIDs {
				t.Skip("kcat gives all records the same headers")
			}
			var lines []string
			for _, value := range values {
				lines = append(lines, getKafkaKey(value)+":"+value)
			}
			runProducerProcess(t, startKcat(t, c, "-P", "-t", c.topic, "-K:", "-X", "enable.idempotence=true", "-X", "compression.codec="+codec), lines)
		},
		startConsumer: func(t *testing.T, c kafkaCluster) func() []string {
			return watchConsumerProcess(t, startKcat(t, c, "-G", kafkaGroup, "-X", "auto.offset.reset=earliest", "-X", "heartbeat.interval.ms=200", c.topic))
		},
	})
}

// kafkaScript is a client program in testdata.
type kafkaScript struct{ interpreter, path string }

func (s kafkaScript) startAction(t *testing.T, c kafkaCluster, action, argument string) *testProcess {
	path, err := filepath.Abs(s.path)
	requireNoError(t, err)
	return startProcess(t, []string{s.interpreter, path, c.seed, c.topic, action, argument},
		"CA_FILE="+c.credentials.CAFile, "TOKEN_FILE="+c.credentials.TokenFile, fmt.Sprint("REQUEST_IDS=", c.hasRequestIDs))
}

func (s kafkaScript) getLibrary() kafkaLibrary {
	return kafkaLibrary{
		produceValues: func(t *testing.T, c kafkaCluster, codec string, values []string) {
			runProducerProcess(t, s.startAction(t, c, "produce", codec), values)
		},
		startConsumer: func(t *testing.T, c kafkaCluster) func() []string {
			return watchConsumerProcess(t, s.startAction(t, c, "consume", kafkaGroup))
		},
	}
}

// This test needs `npm ci` in testdata/kafkajs.
func TestKafkaWithKafkaJS(t *testing.T) {
	library := kafkaScript{"node", "testdata/kafkajs/client.js"}.getLibrary()
	library.restartsWithoutCoordinator = true
	testKafkaLibrary(t, library)
}

// getKafkaPythonScript takes the interpreter that has kafka-python and its codecs from KAFKA_PYTHON.
func getKafkaPythonScript() kafkaScript {
	return kafkaScript{cmp.Or(os.Getenv("KAFKA_PYTHON"), "python3"), "testdata/kafka-python/client.py"}
}

func TestKafkaWithKafkaPython(t *testing.T) { testKafkaLibrary(t, getKafkaPythonScript().getLibrary()) }

func TestKafkaPythonAdminClient(t *testing.T) {
	t.Parallel()
	cluster := startKafkaCluster(t, true)
	cluster.topic = kafkaTopic
	getKafkaPythonScript().startAction(t, cluster, "inspect", kafkaGroup).waitForExit(0,
		`{"topics": ["events", "parcel-scans"], "partition_count": 3, "has_brokers": true, "retention_ms": "-1", "groups": ["billing"], "state": "Stable", "lag": 0}`)
}
