package e2e

import (
	"archive/zip"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// fixtureDirectory has one zip file for each released version:
//
//	data/NAME/           the data directories of three voters and a follower
//	archive/             their archive
//	expected-cluster/    the output of fixtureCommands on that cluster
//	expected-archive/    the same at the end of the archive
const (
	fixtureDirectory = "testdata/releases"
	clusterOutputs   = "expected-cluster"
	archiveOutputs   = "expected-archive"
)

// fixtureCommands print everything that a cluster stores. The key is the name of the output file.
var fixtureCommands = map[string][]string{
	"events.jsonl": {"read", "--format", "jsonl"},
	"cursors.json": {"cursors", "--json"},
	"tokens.json":  {"token", "list", "--json"},
	"topics.json":  {"topics", "--json"},
	"writers.json": {"writers", "--json"},
}

// laterOutputs are absent from the fixtures of releases that lacked the command.
var laterOutputs = []string{"topics.json", "writers.json"}

// uncomparedOutput matches the admin's token, because a fixture holds no private key and each run has new credentials.
// It also matches a writer's epoch, which every fork and restore changes.
var uncomparedOutput = regexp.MustCompile(`\{[^{}]*"name":"admin"[^{}]*\},|"epoch":\d+,`)

// fixture is the directory of a secure cluster, which holds its archive too.
type fixture struct {
	t      *testing.T
	config localcluster.Config
}

func newFixture(t *testing.T) *fixture {
	config := planArchiveCluster(t, objectstore.Config{})
	config.Archive.Location, config.IsSecure = filepath.Join(config.Directory, "archive"), true
	return &fixture{t, config}
}

func extractFixture(t *testing.T, path string) *fixture {
	reader, err := zip.OpenReader(path)
	requireNoError(t, err)
	defer reader.Close()
	extracted := newFixture(t)
	requireNoError(t, os.CopyFS(extracted.config.Directory, reader))
	return extracted
}

func (f *fixture) suspendUploads() {
	f.config.Archive.Interval = time.Hour
}

func (f *fixture) startCluster(serveFlags ...string) kafkaCluster {
	config := f.config
	config.WrapCommand = func(member localcluster.Member) []string { return append(f.config.WrapCommand(member), serveFlags...) }
	return connectToKafka(startPlannedCluster(f.t, config))
}

func (f *fixture) saveOutputs(cluster kafkaCluster, outputDirectory string) {
	directory := filepath.Join(f.config.Directory, outputDirectory)
	requireNoError(f.t, os.Mkdir(directory, 0o755))
	for name, arguments := range fixtureCommands {
		requireNoError(f.t, os.WriteFile(filepath.Join(directory, name), []byte(cluster.runCommand(arguments...)), 0o644))
	}
}

func (f *fixture) requireSavedOutputs(cluster kafkaCluster, outputDirectory string) {
	f.t.Helper()
	for name, arguments := range fixtureCommands {
		expected, err := os.ReadFile(filepath.Join(f.config.Directory, outputDirectory, name))
		if slices.Contains(laterOutputs, name) && os.IsNotExist(err) {
			continue
		}
		requireNoError(f.t, err)
		actual := cluster.runCommand(arguments...)
		if len(expected) == 0 || !includesJSON(decodeJSONValues(f.t, actual), decodeJSONValues(f.t, string(expected))) {
			f.t.Fatalf("quorlog %s printed\n%.3000s\nexpected\n%.3000s", arguments, actual, expected)
		}
	}
}

func decodeJSONValues(t *testing.T, text string) (values []any) {
	decoder := json.NewDecoder(strings.NewReader(uncomparedOutput.ReplaceAllString(text, "")))
	for decoder.UseNumber(); decoder.More(); {
		var value any
		requireNoError(t, decoder.Decode(&value))
		values = append(values, value)
	}
	return values
}

// includesJSON is equality, except that a later version may add fields to an object.
func includesJSON(actual, expected any) bool {
	switch expected := expected.(type) {
	case []any:
		elements, isArray := actual.([]any)
		return isArray && slices.EqualFunc(elements, expected, includesJSON)
	case map[string]any:
		fields, isObject := actual.(map[string]any)
		for name, value := range expected {
			if field, isPresent := fields[name]; !isPresent || !includesJSON(field, value) {
				return false
			}
		}
		return isObject
	}
	return actual == expected
}
