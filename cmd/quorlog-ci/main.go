// Command quorlog-ci runs the project's checks in parallel. .ci/run installs their tools and then starts it in the project's root.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/testing/ci"
)

const costsPath = ".ci/costs.txt"

type options struct {
	seed                     uint64
	skippedPattern           string
	isListOnly, recordsCosts bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	var o options
	command := &cobra.Command{
		Use: ".ci/run [PATTERN...]", SilenceUsage: true,
		Long: "Runs the checks whose names match any PATTERN, a regular expression that ignores case. Without one, it runs all.",
		RunE: func(_ *cobra.Command, patterns []string) error { return o.runChecks(ctx, patterns) },
	}
	command.Flags().Uint64Var(&o.seed, "seed", 1, "the first seed of the simulator and the scenarios")
	command.Flags().StringVar(&o.skippedPattern, "skip", "^$", "omit the checks whose names match this")
	command.Flags().BoolVar(&o.isListOnly, "list", false, "print each check's name, recorded seconds and command, and run none")
	command.Flags().BoolVar(&o.recordsCosts, "record-costs", false, "write the times of the checks that pass to "+costsPath)
	err := command.Execute()
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func (o options) runChecks(ctx context.Context, patterns []string) error {
	costs, err := ci.ReadCosts(costsPath)
	if err != nil {
		return err
	}
	runner, err := ci.NewRunner(os.Stdout, "bin/ci-logs")
	if err != nil {
		return err
	}
	if err := runner.RunBuilds(ctx, []string{ci.BuildCommand}); err != nil {
		return err
	}
	allJobs, err := ci.ListJobs(ctx, o.seed, costs)
	if err != nil {
		return err
	}
	jobs, err := o.selectJobs(allJobs, patterns)
	if err != nil {
		return err
	}
	if o.isListOnly {
		for _, job := range jobs {
			fmt.Printf("%s\t%.0f\t%s\n", job.Name, job.Cost.WallTime.Seconds(), job.Command)
		}
		return nil
	}
	fmt.Printf("%d checks, with --seed %d\n", len(jobs), o.seed)
	measuredCosts, err := runner.RunChecks(ctx, jobs)
	if o.recordsCosts {
		for _, job := range allJobs {
			if cost, isRecorded := costs[job.Name]; isRecorded && measuredCosts[job.Name] == (ci.Cost{}) {
				measuredCosts[job.Name] = cost
			}
		}
		err = errors.Join(err, measuredCosts.WriteFile(costsPath))
	}
	return err
}

func (o options) selectJobs(allJobs []ci.Job, patterns []string) ([]ci.Job, error) {
	selected, selectionError := regexp.Compile("(?i)" + strings.Join(patterns, "|"))
	skipped, skipError := regexp.Compile("(?i)" + o.skippedPattern)
	if err := errors.Join(selectionError, skipError); err != nil {
		return nil, err
	}
	jobs := slices.DeleteFunc(slices.Clone(allJobs), func(job ci.Job) bool { return !selected.MatchString(job.Name) || skipped.MatchString(job.Name) })
	if len(jobs) == 0 {
		return nil, fmt.Errorf("no check matches %q; --list prints their names", patterns)
	}
	return jobs, nil
}
