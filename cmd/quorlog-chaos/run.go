package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/testing/chaos"
	"github.com/quorlog/quorlog/internal/testing/chaos/sandbox"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

func (o *runOptions) runScenarios(command *cobra.Command, patterns []string) (err error) {
	var scenarios []chaos.Scenario
	for _, pattern := range patterns {
		matches, err := chaos.FindScenarios(pattern)
		if err != nil {
			return err
		}
		scenarios = append(scenarios, matches...)
	}
	if err := o.completeConfig(); err != nil {
		return err
	}
	if !sandbox.IsInside() {
		exitCode, err := sandbox.RunSelf(command.Context())
		if err == nil {
			os.Exit(exitCode)
		}
		return err
	}
	if err := sandbox.Initialize(); err != nil {
		return err
	}
	if o.indexedIDCount > 0 {
		fmt.Fprintf(os.Stderr, "building a log of %d request IDs\n", o.indexedIDCount)
		if o.config.PrebuiltLog, err = chaos.BuildFillerLog(command.Context(), o.config.DataParent, o.indexedIDCount); err != nil {
			return err
		}
		for i, scenario := range scenarios {
			scenarios[i] = scenario.AddFillerLog()
		}
	}
	loadgen.LimitThreads(loadgen.PeakRate)
	var allSeries []chaos.Series
	// An interrupted invocation also summarizes the runs that it completed.
	defer func() {
		err = errors.Join(err, chaos.PrintFigures(os.Stdout, allSeries), o.config.PrebuiltLog.Remove())
	}()
	failedCount := 0
	for _, scenario := range scenarios {
		results, count, err := o.repeatScenario(command.Context(), scenario)
		if len(results) > 0 {
			allSeries = append(allSeries, chaos.Series{Scenario: scenario, Results: results})
		}
		if err != nil {
			return err
		}
		failedCount += count
	}
	if failedCount > 0 {
		return fmt.Errorf("%d of %d runs failed; see %s", failedCount, len(scenarios)*o.repeatCount, o.config.OutputDirectory)
	}
	fmt.Println("Results and timelines are in", o.config.OutputDirectory)
	return nil
}

func (o *runOptions) repeatScenario(ctx context.Context, scenario chaos.Scenario) (results []chaos.Result, failedCount int, err error) {
	config := o.config
	config.Log = os.Stderr
	for range o.repeatCount {
		fmt.Fprintf(config.Log, "%s, seed %d: %s\n", scenario.Name, config.Seed, scenario.Description)
		result, err := chaos.Run(ctx, scenario, config)
		if err != nil {
			return results, failedCount, err
		}
		verdict := "PASS"
		if !result.IsPassed || o.enforcesTargets && !result.AreTargetsMet() {
			verdict = "FAIL"
			failedCount++
		}
		fmt.Printf("%s %s, seed %d\n", verdict, scenario.Name, config.Seed)
		for _, failure := range result.Failures {
			fmt.Println(" ", failure)
		}
		results = append(results, chaos.Result{IsPassed: result.IsPassed, Figures: result.Figures})
		config.Seed++
	}
	return results, failedCount, nil
}
