package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/testing/chaos"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

const (
	peakFollowerCount      = 30
	peakGatewayCount       = 600
	defaultPrebuiltLogSize = "100MB"
	peakPrebuiltLogSize    = "30GB"
)

type runOptions struct {
	config          chaos.Config
	repeatCount     int
	indexedIDCount  int
	prebuiltLogSize string
	windowSize      string
	voterMemorySize string
	isPeak          bool
	enforcesTargets bool
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "run SCENARIO...",
		Short: "Run scenarios, each on a new cluster of five voters",
		Long: `Run scenarios, each on a new cluster of five voters in private network and mount namespaces.
SCENARIO is a name, or a pattern such as 'leader-*'.

A run fails if a promise is violated, if the cluster does not recover after healing, or if a
member panics or exits by itself. Each run writes SCENARIO-SEED.json and SCENARIO-SEED.svg,
and a failed one also the members' logs.`,
		Args: cobra.MinimumNArgs(1),
		RunE: options.runScenarios,
	}
	config, flags := &options.config, command.Flags()
	flags.StringVar(&config.Executable, "quorlog", "", "`PATH` of the quorlog binary (default: beside this program)")
	flags.StringVar(&config.DataParent, "data-dir", os.TempDir(), "`DIR` in which each cluster's data is created, and then deleted")
	flags.StringVar(&config.OutputDirectory, "output-dir", "chaos-results", "`DIR` for results and timelines")
	flags.IntVar(&config.FollowerCount, "followers", 2, "number of followers")
	flags.IntVar(&config.GatewayCount, "gateways", 3, "number of gateways")
	flags.IntVar(&config.Rate, "rate", 2000, "appends a second")
	flags.IntVar(&config.BurstRate, "burst-rate", 0, "appends a second of overload-burst; set it to compare runs (default: 1.25 times the best goodput of each run)")
	flags.StringVar((*string)(&config.Payload), "payload", string(loadgen.PayloadJSON), "content of the events: json or random")
	flags.StringVar((*string)(&config.Protocol), "protocol", "", "source of the load: client for Go clients with default settings, or native for the generator's own connections (default: the scenario's choice)")
	flags.Uint64Var(&config.Seed, "seed", 0, "seed of the first run; repeats count up from it (default random)")
	flags.DurationVar(&config.Duration, "duration", time.Minute, "length of the scenarios that have no fixed length")
	flags.StringVar(&options.prebuiltLogSize, "history-size", "", "`SIZE` of the log that the history scenarios start with (default 100MB, or 30GB with --peak)")
	flags.StringVar(&options.windowSize, "local-window", "", "archive to a directory in every scenario, and keep this `SIZE` on each voter, such as 1MiB")
	flags.IntVar(&options.indexedIDCount, "indexed-ids", 0, "start every scenario on a log with this many request IDs; each takes 40 bytes of disk, and 24 of memory to build")
	flags.Uint16Var(&config.VoterLimits.CPUCount, "voter-cpus", 0, "pin each voter to `N` CPUs of its own")
	flags.StringVar(&options.voterMemorySize, "voter-memory", "", "each voter's --memory-limit, a `SIZE` such as 1GiB")
	flags.IntVar(&options.repeatCount, "repeat", 1, "runs of each scenario")
	flags.BoolVar(&config.HealsWithoutLoad, "heal-without-load", false, "end the load before the faults are healed, which shortens a run that only measures them")
	flags.BoolVar(&config.IsSecure, "secure", false, "use TLS and tokens")
	flags.BoolVar(&options.isPeak, "peak", false, "use 30 followers, 600 gateways and 70,000 appends a second")
	flags.BoolVar(&options.enforcesTargets, "enforce-targets", false, "also fail a run that misses a target")
	for _, name := range []string{"followers", "gateways", "rate"} {
		command.MarkFlagsMutuallyExclusive("peak", name)
	}
	command.MarkFlagsMutuallyExclusive("indexed-ids", "history-size")
	return command
}

// parseOptionalSize returns 0 for an empty text.
func parseOptionalSize(flagName, text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || int64(byteCount) < humanize.MiByte {
		return 0, fmt.Errorf("--%s is %q; use a size of at least 1MiB", flagName, text)
	}
	return int64(byteCount), nil
}

func (o *runOptions) completeConfig() error {
	config := &o.config
	switch {
	case config.FollowerCount < 0 || config.GatewayCount < 0:
		return fmt.Errorf("--followers is %d and --gateways is %d; use 0 or more", config.FollowerCount, config.GatewayCount)
	case config.Rate < 1:
		return fmt.Errorf("--rate is %d; use at least 1", config.Rate)
	case config.Protocol != "" && config.Protocol != loadgen.ProtocolClient && config.Protocol != loadgen.ProtocolNative:
		return fmt.Errorf("--protocol is %q; use %q or %q", config.Protocol, loadgen.ProtocolClient, loadgen.ProtocolNative)
	case config.Duration <= 0:
		return fmt.Errorf("--duration is %v; use a positive duration such as 1m", config.Duration)
	case o.indexedIDCount < 0 || o.indexedIDCount > chaos.MaxFillerIDCount:
		return fmt.Errorf("--indexed-ids is %d; use 0 to %d", o.indexedIDCount, chaos.MaxFillerIDCount)
	case o.repeatCount < 1:
		return fmt.Errorf("--repeat is %d; use at least 1", o.repeatCount)
	}
	if o.isPeak {
		config.FollowerCount, config.GatewayCount, config.Rate = peakFollowerCount, peakGatewayCount, loadgen.PeakRate
		o.prebuiltLogSize = cmp.Or(o.prebuiltLogSize, peakPrebuiltLogSize)
	}
	prebuiltLogBytes, err := humanize.ParseBytes(cmp.Or(o.prebuiltLogSize, defaultPrebuiltLogSize))
	if err != nil || int64(prebuiltLogBytes) <= 0 {
		return fmt.Errorf("--history-size is %q; use a positive size such as 2GB", o.prebuiltLogSize)
	}
	config.PrebuiltLog = &chaos.PrebuiltLog{MinBytes: int64(prebuiltLogBytes)}
	if config.WindowBytes, err = parseOptionalSize("local-window", o.windowSize); err != nil {
		return err
	}
	if config.VoterLimits.MemoryBytes, err = parseOptionalSize("voter-memory", o.voterMemorySize); err != nil {
		return err
	}
	if config.Seed == 0 {
		config.Seed = 1 + rand.Uint64N(1e9)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if config.Executable == "" {
		config.Executable = filepath.Join(filepath.Dir(self), "quorlog")
	}
	if config.Executable, err = filepath.Abs(config.Executable); err != nil {
		return err
	}
	if _, err := exec.LookPath(config.Executable); err != nil {
		return fmt.Errorf("%w; build both programs with `go build -o bin/ ./cmd/...`, or pass --quorlog", err)
	}
	return nil
}
