package ci

import (
	"context"
	"fmt"
	"os/exec"
	"path"
	"strings"
)

const (
	// BuildCommand builds the programs that ListJobs and most jobs need.
	BuildCommand = "go build -o bin/ ./cmd/quorlog ./cmd/quorlog-chaos && go test -c -o bin/sim.test ./internal/testing/sim"

	e2ePackage = "internal/testing/e2e"
	simPackage = "internal/testing/sim"
	// A package's tests run in its directory.
	simCommand = "cd " + simPackage + " && ../../../bin/sim.test -test.timeout 50m"

	raceBuildCommand = "go test -race -c -o bin/e2e-race.test ./" + e2ePackage
	// This compiles the instrumented packages that most fuzz targets share.
	fuzzBuildCommand = "go test -c -o /dev/null -fuzz . ./internal/api/kafka"

	// Each number is run as a seed without an archive, and as one with an archive.
	seedsPerJob  = 400
	seedJobCount = 16

	// inMemory puts a job's data on a tmpfs. Each voter zeroes a segment at its start, so the jobs would stall each other's fsync on a disk.
	inMemory = "export TMPDIR=/dev/shm && "
	// diskScenarioName and the job "test" are the checks that use the machine's disk.
	diskScenarioName = "random-on-disk"

	scenarioFlags = "--rate 1000 --history-size 20MB --duration 40s"
	// measuringJobCPUs is for jobs that count elections or measure rates. A leader that waits for a CPU is slow, and is rightly replaced.
	measuringJobCPUs = 2.5
)

// secureScenarioNames also run with TLS and tokens.
var secureScenarioNames = []string{"leader-killed", "leader-pauses", "replacement", "archive-replacement", "mistake-duplicate-assigned", "random"}

// catalog collects jobs, and keeps the first error of the commands that list them.
type catalog struct {
	ctx  context.Context
	seed uint64
	jobs []Job
	err  error
}

// ListJobs returns every check. It must run in the project's root, after BuildCommand.
func ListJobs(ctx context.Context, seed uint64, costs Costs) ([]Job, error) {
	c := &catalog{ctx: ctx, seed: seed}
	c.addStaticChecks()
	c.addGoTests()
	c.addSimulatorJobs()
	c.addCases()
	c.addScenarios()
	for index := range c.jobs {
		c.jobs[index].Cost = costs.GetCost(c.jobs[index].Name)
	}
	return c.jobs, c.err
}

func (c *catalog) addJob(job Job) {
	job.MemoryGiB = max(job.MemoryGiB, 1)
	c.jobs = append(c.jobs, job)
}

// listLines requires at least one line, so that a broken listing cannot drop checks silently.
func (c *catalog) listLines(commandLine string) []string {
	output, err := exec.CommandContext(c.ctx, "bash", "-euo", "pipefail", "-c", commandLine).CombinedOutput()
	if err != nil || len(output) == 0 {
		if c.err == nil {
			c.err = fmt.Errorf("listing jobs with %q failed or printed nothing (error: %w): %s", commandLine, err, output)
		}
		return nil
	}
	return strings.Split(strings.TrimSpace(string(output)), "\n")
}

func (c *catalog) addStaticChecks() {
	c.addJob(Job{Name: "vet", MemoryGiB: 4,
		Command: `! gofmt -l . | grep . && GOWORK=off CGO_ENABLED=0 go build ./... && go vet -tags integration work`})
	c.addJob(Job{Name: "lint", MemoryGiB: 4,
		Command: "golangci-lint run --allow-parallel-runners $(go list -m -f '{{.Dir}}/...') && promtool check rules deploy/alerts.yml && promtool test rules internal/api/metrics/alerts_test.yml"})
}

func (c *catalog) addGoTests() {
	// This is the README's command.
	c.addJob(Job{Name: "test", Class: ClassExclusive, Command: "go test -timeout 1h work", MemoryGiB: 12})
	const testedPackages = `go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}' work | xargs realpath --relative-to .`
	for _, directory := range c.listLines(testedPackages) {
		job := Job{Name: "race/" + strings.TrimPrefix(directory, "internal/"), Class: ClassRealTime, Build: raceBuildCommand, MemoryGiB: 2,
			Command: inMemory + "go test -race -count 1 -timeout 30m ./" + directory}
		switch directory {
		case e2ePackage:
			continue
		case simPackage:
			// A simulated cluster runs on one goroutine, so it can only race on state that clusters share, which the seeds exercise.
			job.Class, job.Command = ClassCompute, job.Command+" -run '^TestSeeds' -seeds 64"
		}
		c.addJob(job)
	}
	for _, name := range c.listE2ETests() {
		c.addJob(Job{Name: "race/e2e/" + name, Class: ClassRealTime, Build: raceBuildCommand, MemoryGiB: 3,
			Command: inMemory + fmt.Sprintf("cd %s && ../../../bin/e2e-race.test -test.timeout 30m -test.parallel 2 -test.run '^%s$'", e2ePackage, name)})
	}
	const integrationTests = `git grep -lz '^//go:build .*integration' -- '*_test.go' | xargs -0 sed -nE 's/^func (Test[^(]+).*/\1/p'`
	c.addJob(Job{Name: "integration", Class: ClassExclusive, MemoryGiB: 12, Command: inMemory + fmt.Sprintf(
		"scripts/with-seaweedfs go test -timeout 30m -tags integration -run '^(%s)$' work", strings.Join(c.listLines(integrationTests), "|"))})
	for _, directory := range c.listLines(`git grep -l '^func Fuzz' -- '*_test.go' | xargs dirname | sort -u`) {
		c.addJob(Job{Name: "fuzz/" + strings.TrimPrefix(directory, "internal/"), Build: fuzzBuildCommand, Command: "scripts/fuzz-all 20000x ./" + directory})
	}
}

func (c *catalog) listE2ETests() []string {
	return c.listLines(`cd ` + e2ePackage + ` && sed -nE 's/^func (Test\w+)\(\w+ \*testing.T\).*/\1/p' $(go list -f '{{join .TestGoFiles " "}}')`)
}

func (c *catalog) addSimulatorJobs() {
	for index := range uint64(seedJobCount) {
		c.addJob(Job{Name: fmt.Sprintf("seeds/%02d", index), Command: fmt.Sprintf(
			"export GOMAXPROCS=2 && %s -test.v -test.run '^TestSeeds' -first-seed %d -seeds %d", simCommand, c.seed+index*seedsPerJob, seedsPerJob)})
	}
	for _, name := range c.listLines(simCommand + ` -test.v -test.run '^TestPlantedBugs$' | sed -n 's/^=== RUN *//p' | grep /`) {
		c.addJob(Job{Name: "planted/" + path.Base(name), MemoryGiB: 2,
			Command: fmt.Sprintf("%s -test.v -test.run '^TestPlantedBugs$/^%s$' -planted-bugs -seeds 2000", simCommand, path.Base(name))})
	}
}

func (c *catalog) addCases() {
	for _, line := range c.listLines("internal/testing/cases/run --list") {
		name, description, _ := strings.Cut(line, " ")
		footprint, state, _ := strings.Cut(description, " ")
		c.addRealTimeJob("case/"+name, footprint, "QUORLOG=bin/quorlog CASE_BUILD_DIRECTORY=bin/cases internal/testing/cases/run "+name)
		c.jobs[len(c.jobs)-1].ShowsOpenBug = state != "fixed"
	}
}

// addScenarios checks the promises and the counts of elections, failed appends and false deaths, but no speed target.
func (c *catalog) addScenarios() {
	addScenario := func(jobName, footprint, arguments string) {
		command := fmt.Sprintf("timeout 15m bin/quorlog-chaos run %s --seed %d --output-dir chaos-results/%s %s", scenarioFlags, c.seed, jobName, arguments)
		if jobName != diskScenarioName {
			command = inMemory + command
		}
		c.addRealTimeJob("scenario/"+jobName, footprint, command)
	}
	for _, footprint := range []string{"small", "large", "exclusive"} {
		for _, name := range c.listLines("bin/quorlog-chaos list --footprint " + footprint + " | cut -d ' ' -f 1") {
			addScenario(name, footprint, name)
		}
	}
	for _, name := range secureScenarioNames {
		addScenario(name+"-secure", "small", name+" --secure")
	}
}

func (c *catalog) addRealTimeJob(name, footprint, command string) {
	job := Job{Name: name, Class: ClassRealTime, Command: command, MemoryGiB: 1.5}
	if footprint == "large" || strings.HasPrefix(name, "scenario/") {
		job.MinCPUs = measuringJobCPUs
	}
	switch footprint {
	case "large":
		job.MemoryGiB = 10
	case "exclusive":
		job.Class, job.MemoryGiB = ClassExclusive, 10
	}
	c.addJob(job)
}
