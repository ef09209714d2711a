package ci

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Runner runs builds and checks on the CPUs and the free memory of this process, and prints their results.
type Runner struct {
	output       io.Writer
	logDirectory string
	cpus         []int
	memoryGiB    float64
	startTime    time.Time
}

// NewRunner returns a Runner that keeps each check's output below logDirectory.
func NewRunner(output io.Writer, logDirectory string) (*Runner, error) {
	var affinity unix.CPUSet
	if err := unix.SchedGetaffinity(0, &affinity); err != nil {
		return nil, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	memory, err := proc.Meminfo()
	if err != nil {
		return nil, err
	}
	r := &Runner{output: output, logDirectory: logDirectory, memoryGiB: float64(*memory.MemAvailableBytes) / (1 << 30), startTime: time.Now()}
	for cpu := 0; len(r.cpus) < affinity.Count(); cpu++ {
		if affinity.IsSet(cpu) {
			r.cpus = append(r.cpus, cpu)
		}
	}
	return r, os.MkdirAll(logDirectory, 0o755)
}

// RunBuilds runs all commands at once.
func (r *Runner) RunBuilds(ctx context.Context, commands []string) error {
	errs := make([]error, len(commands))
	var builds sync.WaitGroup
	for index, command := range commands {
		builds.Go(func() {
			if result := runCommand(ctx, "build", command, r.cpus); result.Err != nil {
				errs[index] = fmt.Errorf("%s: %w\n%s", command, result.Err, result.Output)
			}
		})
	}
	builds.Wait()
	return errors.Join(errs...)
}

// RunChecks runs the builds of jobs and then all jobs, also after a failure. It returns the costs of those that passed.
func (r *Runner) RunChecks(ctx context.Context, jobs []Job) (Costs, error) {
	var builds []string
	for _, job := range jobs {
		if job.Build != "" && !slices.Contains(builds, job.Build) {
			builds = append(builds, job.Build)
		}
	}
	costs := Costs{}
	if err := r.RunBuilds(ctx, builds); err != nil {
		return costs, err
	}
	fmt.Fprintf(r.output, "built after %.0f s\n", time.Since(r.startTime).Seconds())
	var logError error
	var failures []Result
	runJobs(ctx, jobs, r.cpus, r.memoryGiB, func(result Result) {
		logError = errors.Join(logError, r.printResult(result, slices.ContainsFunc(jobs, func(job Job) bool { return job.Name == result.Name && job.ShowsOpenBug })))
		if result.Err != nil {
			failures = append(failures, result)
		} else {
			costs[result.Name] = result.Cost
		}
	})
	fmt.Fprintf(r.output, "%sfinished after %.0f s\n%d passed, %d failed\n",
		reportFailures(failures, maxDetailedReportBytes, "\n    "), time.Since(r.startTime).Seconds(), len(costs), len(failures))
	if len(failures) > 0 {
		return costs, fmt.Errorf("these checks failed:\n%s", reportFailures(failures, maxShortReportBytes, " | "))
	}
	return costs, errors.Join(logError, context.Cause(ctx))
}

func (r *Runner) printResult(result Result, showsOpenBug bool) error {
	verdict, details := "PASS", ""
	logPath := filepath.Join(r.logDirectory, strings.ReplaceAll(result.Name, "/", ".")+".log")
	if result.Err != nil {
		verdict, details = "FAIL", fmt.Sprintf("     %v; see %s\n", result.Err, logPath)
	} else if showsOpenBug {
		firstLine, _, _ := strings.Cut(string(result.Output), "\n")
		_, summary, _ := strings.Cut(firstLine, " s  ")
		verdict, details = "OPEN", fmt.Sprintf("     %.200s\n", summary)
	}
	fmt.Fprintf(r.output, "%s %-90s %4.0f s, %4.0f CPU s, at %4.0f s\n%s",
		verdict, result.Name, result.Cost.WallTime.Seconds(), result.Cost.CPUTime.Seconds(), time.Since(r.startTime).Seconds(), details)
	return os.WriteFile(logPath, result.Output, 0o644)
}
