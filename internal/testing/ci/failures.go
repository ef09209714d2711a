package ci

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A service that runs the checks may keep only the end of their output. These bound the two reports there, each for all failures together.
const (
	maxDetailedReportBytes = 8000
	maxShortReportBytes    = 1400
)

var (
	// verdictPattern matches a line that says that something failed, which is often not the reason.
	verdictPattern = regexp.MustCompile(`--- FAIL|^FAIL \S+, seed|FAIL:|SETUP ERROR|WARNING: DATA RACE|^panic:|^fatal error:`)
	// reasonPattern matches a line that states a violated assertion by itself.
	reasonPattern = regexp.MustCompile(`^(VIOLATION|PROBLEM) |HARNESS ERROR`)
	// noisePattern matches members' logs and their headings, and the lines of tests and packages that passed.
	noisePattern = regexp.MustCompile(`^\s*(time=|=== |--- (PASS|SKIP)|$)|\.log:$|^(ok|\?) |^FAIL(\t|$)|^SCENARIO `)
)

// listFailureLines returns the lines of output that say why a job failed, or else its last lines.
func listFailureLines(output []byte) []string {
	const linesAfterVerdict, lastLineCount = 4, 10
	lines := slices.DeleteFunc(strings.Split(string(output), "\n"), noisePattern.MatchString)
	var reasons, verdicts []string
	remainingCount := 0
	for _, line := range lines {
		isVerdict, trimmed := verdictPattern.MatchString(line), strings.Join(strings.Fields(line), " ")
		switch {
		case reasonPattern.MatchString(line):
			reasons = append(reasons, trimmed)
		case isVerdict:
			verdicts, remainingCount = append(verdicts, trimmed), linesAfterVerdict
		case remainingCount > 0 && (line[0] == ' ' || line[0] == '\t'):
			verdicts, remainingCount = append(verdicts, trimmed), remainingCount-1
		default:
			remainingCount = 0
		}
	}
	if found := slices.Concat(reasons, verdicts); len(found) > 0 {
		return found
	}
	return lines[max(0, len(lines)-lastLineCount):]
}

// reportFailures gives each failure an equal share of about maxBytes.
func reportFailures(failures []Result, maxBytes int, separator string) string {
	const minLineLength = 120
	var report strings.Builder
	for _, failure := range failures {
		share, lines := max(0, maxBytes/len(failures)-len(failure.Name)), listFailureLines(failure.Output)
		// One long line must not displace the next few.
		for index, line := range lines {
			lines[index] = fmt.Sprintf("%.*s", max(minLineLength, share/min(len(lines), 3)), line)
		}
		fmt.Fprintf(&report, "%s:%s%.*s\n", failure.Name, separator, share, strings.Join(lines, separator))
	}
	return report.String()
}
