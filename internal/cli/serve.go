package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/keyindex"
	"github.com/quorlog/quorlog/internal/server/follower"
	"github.com/quorlog/quorlog/internal/server/gateway"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/server/sizing"
	"github.com/quorlog/quorlog/internal/server/voter"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

var runFunctionsByRole = map[service.Role]func(context.Context, member.Config) error{
	service.RoleVoter:    voter.RunWithDirectoryCheck,
	service.RoleFollower: follower.Run,
	service.RoleGateway:  gateway.Run,
}

type serveOptions struct {
	config        member.Config
	voters        []string
	memory        sizing.Inputs
	threadCount   uint16
	prefaultsHeap bool
	cpuList       string
	logLevel      slog.Level
	logFormat     choice
}

func newServeCommand() *cobra.Command {
	options := serveOptions{config: member.Config{CacheBytes: 16 * humanize.GiByte, KeyIndexBytes: keyindex.DefaultMaxBytes}}
	command := &cobra.Command{
		Use:   "serve --role voter|follower|gateway --name NAME",
		Short: "Run one member",
		Long:  "Run one member until SIGINT or SIGTERM. It logs to standard error.",
		Example: `  quorlog serve --role voter --name a --data-dir data/a --voters a=127.0.0.1:7400
  CLUSTER_ID=$(quorlog cluster create --servers 127.0.0.1:7400)
  quorlog serve --role follower --name f --data-dir data/f --listen 127.0.0.1:7402 --join 127.0.0.1:7400 --cluster-id "$CLUSTER_ID"
  quorlog serve --role gateway --name g --listen 127.0.0.1:7404 --join 127.0.0.1:7400 --cluster-id "$CLUSTER_ID"`,
		Args: rejectArguments,
		RunE: options.run,
	}
	config, flags := &options.config, command.Flags()
	flags.SortFlags = false
	flags.StringVar((*string)(&config.Role), "role", "", "`ROLE` of this member: voter, follower or gateway")
	flags.StringVar(&config.Name, "name", "", "`NAME` of this member, unique in the cluster")
	flags.StringVar(&config.Zone, "zone", "", "`NAME` of this member's availability zone or region (default none)")
	flags.Var((*clusterIDFlag)(&config.ClusterID), "cluster-id", "the only cluster to join, which a follower or gateway needs (default the file cluster-id in --credentials)")
	flags.StringVar(&config.ListenAddress, "listen", fmt.Sprint("127.0.0.1:", localcluster.DefaultBasePort), "`ADDRESS` of the native protocol (TCP) and of gossip (UDP)")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "`ADDRESS` at which others reach --listen (default the same)")
	flags.StringVar(&config.HTTPListenAddress, "http-listen", "", "`ADDRESS` of the HTTP API (default the port after --listen)")
	flags.StringVar(&config.HTTPAdvertiseAddress, "http-advertise", "", "`ADDRESS` at which clients reach --http-listen (default the same, with the host of --advertise for a wildcard)")
	flags.StringVar(&config.KafkaListenAddress, "kafka-listen", "", "on a gateway or follower: `ADDRESS` at which to serve Kafka clients (default none)")
	flags.StringVar(&config.KafkaAdvertiseAddress, "kafka-advertise", "", "`ADDRESS` at which clients reach --kafka-listen (default the same, with the host of --advertise for a wildcard)")
	flags.StringVar(&config.CredentialsDirectory, "credentials", "", "this member's `DIR` from quorlog init, needed off loopback; SIGHUP reloads it")
	flags.StringSliceVar(&options.voters, "voters", nil, "on a voter: `NAME=ADDRESS,...` of all 1, 3 or 5 voters")
	flags.BoolVar(&config.AwaitsFork, "await-fork", false, "on a voter with a cloned disk: hold elections and uploads until quorlog cluster fork")
	flags.StringSliceVar(&config.JoinAddresses, "join", nil, "on a follower or gateway: `ADDRESS,...` of any members")
	flags.DurationVar(&config.DrainTimeout, "drain-timeout", member.DefaultDrainTimeout, "how long to serve after SIGTERM while clients and load balancers move to other members")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`DIR` for a voter's log or a follower's cache")
	flags.StringVar(&config.RuntimeDirectory, "runtime-dir", "", "`DIR` for a voter's freshness marker, which no backup may include (default in "+sharedMemoryDirectory+")")
	// It is off because it lets a file-level copy pass for the original. Turn it on only where a remount changes inode numbers.
	// See journal/decisions/voter-assignments.md.
	flags.BoolVar(&config.SkipsDirectoryCheck, "skip-directory-check", false, "on a voter: do not check whether --data-dir is a copy, for file systems without stable inode numbers")
	flags.Var((*byteSize)(&options.memory.LimitBytes), "memory-limit", "memory from which caches and queues are sized (default the cgroup's limit, or the machine's memory)")
	flags.Var((*byteSize)(&options.memory.TailBytes), "tail-size", "memory for the newest events (default up to 64MiB on a voter, up to 256MiB on a follower, 4MiB on a gateway)")
	flags.Var((*byteSize)(&config.CacheBytes), "cache-size", "disk space for a follower's cache")
	// Off by default, because a follower with its own disk should cache everything. Turn it on where
	// followers share a disk with voters, whose fsyncs it then protects; see journal/measurements/peak-load.md.
	flags.Var((*byteSize)(&config.CacheBytesPerSecond), "cache-write-rate", "bytes a second above which a follower skips caching (default no limit)")
	flags.Var((*byteSize)(&config.KeyIndexBytes), "key-index-size", "disk space for a follower's index of keys")
	// It saves a twentieth of a core at peak load, and the index's disk space. It is off so that any follower suffices for
	// fast lookups; turn it on for most of the followers that share a machine. See journal/decisions/key-index.md.
	flags.BoolVar(&config.OmitsKeyIndex, "no-key-index", false, "on a follower: build no index of keys, and use that of another follower")
	flags.Var((*byteSize)(&options.memory.IndexBytes), "index-memory", "memory for a voter's request ID index (default a quarter of --memory-limit, up to 1GiB)")
	// A pause of 900 ms then delays appends for about 100 ms instead of all of it. It is off because an isolated
	// pause then causes an election; turn it on, on all voters, where latency matters more. See journal/decisions/adaptive-failover.md.
	flags.BoolVar(&config.ReplacesPausedLeader, "replace-paused-leader", false, "on every voter: replace a paused leader after about 100 ms instead of 1.1 s")
	// s2 and none save CPU time at the leader and at readers. They are not the default because they need
	// more disk and bandwidth; choose them where those are plentiful. See journal/decisions/compression.md.
	flags.TextVar(&config.Codec, "compression", event.CodecZstd, "`CODEC` for the events that this voter orders as the leader: zstd, s2 or none")
	flags.TextVar(&config.RelayMode, "relay", config.RelayMode, "on a gateway: `WHEN` to send appends through another gateway: auto (under load), always or never")
	// 128KiB divides other producers' p99 beside a flood by three. It is not the default because it also divides one client's highest
	// rate by three; set it where latency matters more than the upload of backlogs. See journal/decisions/admission.md.
	flags.Var(windowSize{(*byteSize)(&config.ClientWindowBytes)}, "client-window", "appends of one client that may be on their way to the leader (default 2MiB)")
	addArchiveFlags(flags, &config.Archive)
	// It spares HTTP readers of a restored cluster the cluster_id parameter. It is off because a reader of the
	// old cluster could then skip events; turn it on once none is left. See journal/decisions/restore.md.
	flags.BoolVar(&config.AllowsUnpinnedReads, "allow-unpinned-reads", false, "after a restore: let Go, HTTP and Kafka clients use an offset or expected version above 0 without naming the cluster ID")
	flags.Uint16Var(&options.threadCount, "threads", 0, "run Go code on at most `N` threads at once (default one for each CPU, or one on a gateway with little load)")
	flags.StringVar(&options.cpuList, "cpus", "", "run only on this `LIST` of CPUs, such as 0-3,8")
	// It avoids stalls of tens of milliseconds while the heap grows. It is off on loopback, where voters share
	// one machine's memory; turn it on to measure latency there. See journal/measurements/huge-page-faults.md.
	flags.BoolVar(&options.prefaultsHeap, "prefault-heap", false, "on a voter on loopback: make up to 768 MiB of heap resident at start-up, as every other voter does")
	options.logFormat = choice{value: "text", options: []string{"text", "json"}}
	flags.Var(&options.logFormat, "log-format", "write each log record as key=value pairs, or as a JSON object")
	flags.TextVar(&options.logLevel, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	return command
}

func (o *serveOptions) run(command *cobra.Command, _ []string) error {
	config, err := o.buildConfig()
	if err != nil {
		return err
	}
	if o.cpuList != "" {
		if err := pinProcess(o.cpuList); err != nil {
			return fmt.Errorf("--cpus is %q: %w", o.cpuList, err)
		}
	}
	runtime.GOMAXPROCS(int(o.threadCount))
	if config.Memory, err = o.planMemory(); err != nil {
		return err
	}
	defer runtime.KeepAlive(o.applyMemoryPlan(config))
	if config.Role == service.RoleGateway && o.threadCount == 0 {
		go budget.ScaleThreads(command.Context())
	}
	// The exit of a log collector must not end the member.
	signal.Ignore(syscall.SIGPIPE)
	if config.CredentialsDirectory != "" {
		reloadSignals := make(chan os.Signal, 1)
		signal.Notify(reloadSignals, syscall.SIGHUP)
		config.ReloadSignals = reloadSignals
	}
	logOutput := &logWriter{output: command.ErrOrStderr(), isJSON: o.logFormat.value == "json"}
	defer logOutput.flush()
	config.Logger = newLogger(logOutput, o.logLevel, logOutput.isJSON)
	config.Logger.Info("sized for the available resources", "memory_limit", humanize.IBytes(uint64(config.Memory.LimitBytes)), "thread_count", budget.GetThreadLimit())
	return runFunctionsByRole[config.Role](command.Context(), config)
}

// buildConfig applies the defaults that depend on other flags, and validates the result.
func (o *serveOptions) buildConfig() (config member.Config, err error) {
	config = o.config
	for _, entry := range o.voters {
		name, address, hasSeparator := strings.Cut(entry, "=")
		if !hasSeparator {
			return config, fmt.Errorf("--voters has the entry %q; use NAME=ADDRESS", entry)
		}
		config.Voters = append(config.Voters, service.Endpoint{Name: name, Address: address})
	}
	if config.ClusterID, err = selectClusterID(config.ClusterID, config.CredentialsDirectory); err != nil {
		return config, err
	}
	config.HTTPListenAddress = cmp.Or(config.HTTPListenAddress, incrementPort(config.ListenAddress))
	if config.Role == service.RoleVoter && config.RuntimeDirectory == "" {
		dataDirectory, err := filepath.Abs(config.DataDirectory)
		if err != nil {
			return config, err
		}
		if config.RuntimeDirectory, err = prepareRuntimeDirectory(sharedMemoryDirectory, dataDirectory); err != nil {
			return config, fmt.Errorf("%w; set --runtime-dir to a private directory on tmpfs", err)
		}
		config.PrepareRuntimeDirectory = func() error {
			_, err := prepareRuntimeDirectory(sharedMemoryDirectory, dataDirectory)
			return err
		}
	}
	return config, config.Validate()
}

// incrementPort leaves port 0, which selects any free port, and an invalid address unchanged.
func incrementPort(address string) string {
	host, portText, _ := net.SplitHostPort(address)
	if port, _ := strconv.Atoi(portText); port > 0 {
		return net.JoinHostPort(host, strconv.Itoa(port+1))
	}
	return address
}
