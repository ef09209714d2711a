package ci

import (
	"context"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	// jobTimeout only ends a job whose own timeouts have failed. On two cores, the longest job takes about 20 minutes.
	jobTimeout = time.Hour
	// terminationTimeout is the time that a job gets to delete its data after SIGTERM.
	terminationTimeout = 20 * time.Second
)

// runJobs runs jobs on cpus, and calls report with each result as it arrives. It starts no further job once ctx has ended.
func runJobs(ctx context.Context, jobs []Job, cpus []int, memoryGiB float64, report func(Result)) {
	q, completions := newQueue(jobs, cpus, memoryGiB), make(chan func())
	var meter slowdownMeter
	for {
		for ctx.Err() == nil {
			job, set := q.startNextJob()
			if set == nil {
				break
			}
			go func() {
				result := runCommand(ctx, job.Name, job.Command, set.cpus)
				completions <- func() {
					q.finishJob(job, set)
					meter.recordJob(job.Cost, result.Cost)
					meter.recordCPUTimes(time.Now(), readCPUTimes())
					q.slowdown = meter.computeSlowdown()
					report(result)
				}
			}()
		}
		if q.runningCount == 0 {
			return
		}
		(<-completions)()
	}
}

// runCommand runs a line of Bash on cpus.
func runCommand(ctx context.Context, name, commandLine string, cpus []int) Result {
	ctx, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()
	var cpuNames []string
	for _, cpu := range cpus {
		cpuNames = append(cpuNames, strconv.Itoa(cpu))
	}
	command := exec.CommandContext(ctx, "taskset", "-c", strings.Join(cpuNames, ","), "bash", "-euo", "pipefail", "-c", commandLine)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	command.WaitDelay = terminationTimeout
	startTime := time.Now()
	output, err := command.CombinedOutput()
	result := Result{Name: name, Cost: Cost{WallTime: time.Since(startTime)}, Err: err, Output: output}
	if state := command.ProcessState; state != nil {
		result.Cost.CPUTime = state.UserTime() + state.SystemTime()
	}
	return result
}
