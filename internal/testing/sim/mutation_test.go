package sim

import (
	"bufio"
	"cmp"
	_ "embed"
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

var (
	isMutationEnabled = flag.Bool("planted-bugs", false, "TestPlantedBugs builds each bug, and runs the scripts and then up to -seeds seeds on it")
	measuresSeeds     = flag.Bool("detecting-seeds", false, "TestPlantedBugs runs the seeds also on a bug that a script detects")
)

// mutantTimeoutFlag ends a mutant that hangs. A detection must not depend on the speed of the machine.
const mutantTimeoutFlag = "-test.timeout=15m"

var testEventPattern = regexp.MustCompile(`^\x16\s*(=== \w+|--- \w+:) +(\S*)`)

var failedSeedPattern = regexp.MustCompile(`-first-seed (\d+) -seeds 1: at [^:]*` + safetyViolationPattern.String())

// Without -planted-bugs, this test checks only that each bug still matches the source.
func TestPlantedBugs(t *testing.T) {
	for _, bug := range slices.Concat(plantedBugs, plantedIdentityBugs, plantedNodeBugs) {
		runWithMutant(t, bug, "sim", func(t *testing.T, binaryPath string) {
			var scriptName, seedReport string
			switch detector := getRecordedDetector(bug.name); detector {
			case "":
			case "TestSeeds":
				seedReport = findDetectingSeed(t, binaryPath)
			default:
				scriptName = findDetectingTest(t, binaryPath, "-test.run=^"+detector+"$")
			}
			if scriptName == "" && seedReport == "" {
				scriptName = findDetectingTest(t, binaryPath, "-test.skip=TestSeeds|TestEqualSeeds|TestPlantedBugs")
			}
			if seedReport == "" && (scriptName == "" || *measuresSeeds) {
				seedReport = findDetectingSeed(t, binaryPath)
			}
			if scriptName == "" && seedReport == "" {
				t.Fatalf("no script and none of %d seeds violated a safety check", *seedCount)
			}
			testName, _, _ := strings.Cut(cmp.Or(scriptName, "TestSeeds"), "/")
			t.Logf("seed: %s; script: %s; detector: %s %s", seedReport, scriptName, bug.name, testName)
		})
	}
	for _, bug := range plantedAvailabilityBugs {
		requireFailureOfMutant(t, bug.plantedBug, "sim", bug.testName)
	}
	runWithMutant(t, plantedFailoverRace, "sim", func(t *testing.T, binaryPath string) {
		if !strings.Contains(runMutant(t, binaryPath, "-test.run=^TestSeeds$", "-test.failfast", fmt.Sprint("-seeds=", *seedCount)), " still follows ") {
			t.Fatalf("none of %d seeds found a voter that follows an exited leader", *seedCount)
		}
	})
	checkPlantedGroupBugs(t)
	checkPlantedBlockBugs(t)
	checkPlantedConditionBugs(t)
	checkPlantedRestoreBugs(t)
	checkPlantedTrimBugs(t)
	for _, bug := range plantedDriverBugs {
		runWithMutant(t, bug.plantedBug, "e2e", func(t *testing.T, binaryPath string) {
			if output := runMutant(t, binaryPath, "-test.run=^"+bug.testName+"$"); !hasFailedWithViolation(output) {
				t.Fatalf("%s reported no violation of P1 to P5:\n%.4000s", bug.testName, output)
			}
		})
	}
}

// recordedDetectors has a line with a bug's name and the test that detected it, as TestPlantedBugs logs them. That test runs first.
//
//go:embed testdata/detectors.txt
var recordedDetectors string

func getRecordedDetector(bugName string) string {
	for line := range strings.Lines(recordedDetectors) {
		if testName, isMatch := strings.CutPrefix(line, bugName+" "); isMatch {
			return strings.TrimSpace(testName)
		}
	}
	return ""
}

// runWithMutant calls check, in a subtest, with the test binary of packageName that has bug.
func runWithMutant(t *testing.T, bug plantedBug, packageName string, check func(t *testing.T, binaryPath string)) {
	t.Run(bug.name, func(t *testing.T) {
		sourcePath := filepath.Join("..", "..", bug.file)
		source, err := os.ReadFile(sourcePath)
		requireNoError(t, err)
		if matchCount := strings.Count(string(source), bug.original); matchCount != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1; update the planted bug", bug.file, matchCount, bug.original)
		}
		if *isMutationEnabled {
			t.Parallel()
			check(t, buildMutant(t, packageName, sourcePath, strings.Replace(string(source), bug.original, bug.replacement, 1)))
		}
	})
}

func requireFailureOfMutant(t *testing.T, bug plantedBug, packageName, testName string) {
	runWithMutant(t, bug, packageName, func(t *testing.T, binaryPath string) {
		if !strings.Contains(runMutant(t, binaryPath, "-test.run=^"+testName+"$"), "--- FAIL: "+testName) {
			t.Fatalf("%s passes", testName)
		}
	})
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// buildMutant compiles the tests of packageName with source in place of the file at sourcePath.
func buildMutant(t *testing.T, packageName, sourcePath, source string) (binaryPath string) {
	directory := t.TempDir()
	mutantPath, overlayPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: mutantPath}})
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(mutantPath, []byte(source), 0o600))
	requireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	binaryPath = filepath.Join(directory, filepath.Base(packageName)+".test")
	if output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", binaryPath, "../"+packageName).CombinedOutput(); err != nil {
		t.Fatalf("cannot build the mutant: %v\n%s", err, output)
	}
	return binaryPath
}

// runMutant ignores the exit code: a panic, a timeout or a failed expectation is not a detection.
func runMutant(t *testing.T, binaryPath string, arguments ...string) string {
	output, _ := exec.CommandContext(t.Context(), binaryPath, append(arguments, mutantTimeoutFlag)...).CombinedOutput()
	return string(output)
}

func hasFailedWithViolation(output string) bool {
	_, report, _ := strings.Cut(output, "--- FAIL: ")
	return safetyViolationPattern.MatchString(report)
}

// findDetectingTest ends the mutant at the first test that fails with a violation of a safety check, and returns its name or "".
func findDetectingTest(t *testing.T, binaryPath, selectionFlag string) string {
	// This mode reports a subtest's result at once, and names the test of each message.
	command := exec.CommandContext(t.Context(), binaryPath, selectionFlag, "-test.v=test2json", mutantTimeoutFlag)
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	currentName, hasViolation := "", map[string]bool{}
	for reader := bufio.NewReader(output); ; {
		line, err := reader.ReadString('\n')
		if err != nil {
			return ""
		}
		switch match := testEventPattern.FindStringSubmatch(line); {
		case match == nil:
			hasViolation[currentName] = hasViolation[currentName] || safetyViolationPattern.MatchString(line)
		case match[1] == "--- FAIL:" && hasViolation[match[2]]:
			return match[2]
		default:
			currentName = match[2]
		}
	}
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
