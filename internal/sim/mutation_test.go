package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var isMutationEnabled = flag.Bool("planted-bugs", false, "TestPlantedBugs builds each bug, and runs the scripts and up to -seeds seeds on it")

var failedSeedPattern = regexp.MustCompile(`-first-seed (\d+) -seeds 1: at [^:]*` + safetyViolationPattern.String())

// Without -planted-bugs, this test checks only that each bug still matches the source.
func TestPlantedBugs(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			sourcePath := filepath.Join("..", bug.file)
			source, err := os.ReadFile(sourcePath)
			requireNoError(t, err)
			if matchCount := strings.Count(string(source), bug.original); matchCount != 1 {
				t.Fatalf("%s has %d occurrences of %q, expected 1; update plantedBugs", bug.file, matchCount, bug.original)
			}
			if !*isMutationEnabled {
				return
			}
			t.Parallel()
			binaryPath := buildMutant(t, sourcePath, strings.Replace(string(source), bug.original, bug.replacement, 1))
			scriptNames, seedReport := listDetectingScripts(t, binaryPath), findDetectingSeed(t, binaryPath)
			if len(scriptNames) == 0 && seedReport == "" {
				t.Fatalf("no script and none of %d seeds violated a safety check", *seedCount)
			}
			t.Logf("seed: %s; scripts: %v", seedReport, scriptNames)
		})
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// buildMutant compiles this package's tests with source in place of the file at sourcePath.
func buildMutant(t *testing.T, sourcePath, source string) (binaryPath string) {
	directory := t.TempDir()
	mutantPath, overlayPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: mutantPath}})
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(mutantPath, []byte(source), 0o600))
	requireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	binaryPath = filepath.Join(directory, "sim.test")
	if output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", binaryPath).CombinedOutput(); err != nil {
		t.Fatalf("cannot build the mutant: %v\n%s", err, output)
	}
	return binaryPath
}

// runMutant ignores the exit code: a panic, a timeout or a failed expectation is not a detection.
func runMutant(t *testing.T, binaryPath string, arguments ...string) string {
	output, _ := exec.CommandContext(t.Context(), binaryPath, append(arguments, "-test.timeout=100s")...).CombinedOutput()
	return string(output)
}

func listDetectingScripts(t *testing.T, binaryPath string) (names []string) {
	output := runMutant(t, binaryPath, "-test.skip=TestSeeds|TestEqualSeeds|TestPlantedBugs")
	for report := range strings.SplitSeq("\n"+output, "\n--- FAIL: ") {
		if safetyViolationPattern.MatchString(report) {
			names = append(names, strings.Fields(report)[0])
		}
	}
	return names
}

// findDetectingSeed describes the lowest seed that violates a safety check, or returns "".
func findDetectingSeed(t *testing.T, binaryPath string) string {
	output := runMutant(t, binaryPath, "-test.run=TestSeeds", "-safety-only", fmt.Sprint("-seeds=", *seedCount))
	matches := failedSeedPattern.FindAllStringSubmatch(output, -1)
	if len(matches) == 0 {
		return ""
	}
	parseSeed := func(match []string) int {
		seed, err := strconv.Atoi(match[1])
		requireNoError(t, err)
		return seed
	}
	lowest := slices.MinFunc(matches, func(a, b []string) int { return parseSeed(a) - parseSeed(b) })
	return fmt.Sprintf("%s (%s)", lowest[1], lowest[2])
}
