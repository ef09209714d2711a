package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func newDevCommand() *cobra.Command {
	var config localcluster.Config
	var startTimeout time.Duration
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine",
		Long: `Run a cluster on loopback, one process per member, until SIGINT or SIGTERM.

The next run reopens the same data. Once every member is ready, DIR/cluster.json lists
them, each with the command that restarts it. A member that dies is not restarted.`,
		Args: rejectArguments,
	}
	flags := command.Flags()
	flags.IntVar(&config.VoterCount, "voters", localcluster.DefaultVoterCount, "number of voters: 1, 3 or 5")
	flags.IntVar(&config.FollowerCount, "followers", 2, "number of followers")
	flags.IntVar(&config.GatewayCount, "gateways", 3, "number of gateways")
	flags.IntVar(&config.ZoneCount, "zones", 0, "spread the members of each role over `N` zones, named zone-1 to zone-N")
	flags.StringVar(&config.Directory, "data-dir", "quorlog-data", "`DIR` for the members' data and logs")
	flags.IntVar(&config.BasePort, "base-port", localcluster.DefaultBasePort, "first of the members' consecutive ports")
	flags.Uint16Var(&config.VoterLimits.CPUCount, "voter-cpus", 0, "pin each voter to `N` CPUs of its own")
	flags.Var((*byteSize)(&config.VoterLimits.MemoryBytes), "voter-memory", "each voter's --memory-limit")
	addArchiveFlags(flags, &config.Archive)
	sharesArchive := flags.Bool("share-archive", false, "start an empty log although --archive holds another cluster")
	flags.BoolVar(&config.IsSecure, "secure", false, "use TLS and tokens, with credentials in DIR/credentials")
	flags.DurationVar(&config.DrainTimeout, "drain-timeout", 0, "each member's --drain-timeout")
	flags.DurationVar(&startTimeout, "start-timeout", 2*time.Minute, "how long to wait until every member is ready")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config.CreationFlags = []string{fmt.Sprint("--share-archive=", *sharesArchive)}
		return runDev(command, config, startTimeout)
	}
	return command
}

func runDev(command *cobra.Command, config localcluster.Config, startTimeout time.Duration) (err error) {
	ctx, startTime := command.Context(), time.Now()
	if config.Executable, err = os.Executable(); err != nil {
		return err
	}
	startCtx, cancel := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("--start-timeout of %s expired", startTimeout))
	defer cancel()
	cluster, err := localcluster.Start(startCtx, config)
	if err != nil {
		return err
	}
	if cluster.HasForked() {
		printWarnings(command.ErrOrStderr(), fmt.Sprintf("%s is a copy or had other ports, so it is now the new cluster %s; a read from an offset above 0 must name that ID",
			config.Directory, cluster.GetClusterID()))
	}
	if config.UsesEphemeralPorts() {
		printWarnings(command.ErrOrStderr(), "outgoing connections can take a stopped member's port; lower --base-port below the ephemeral range")
	}
	fmt.Fprintf(command.OutOrStdout(), "quorlog is ready after %s: %s, %s and %s.\n", time.Since(startTime).Round(10*time.Millisecond),
		formatCount(config.VoterCount, "voter"), formatCount(config.FollowerCount, "follower"), formatCount(config.GatewayCount, "gateway"))
	printExamples(command.OutOrStdout(), config, cluster)
	for {
		select {
		case exit := <-cluster.UnexpectedExits():
			fmt.Fprintf(command.ErrOrStderr(), "%s exited (%s) and is not restarted; its log is %s\n", exit.Member.Name, exit.State, exit.Member.LogFile)
		case <-ctx.Done():
			return cluster.Stop()
		}
	}
}

func printExamples(output io.Writer, config localcluster.Config, cluster *localcluster.Cluster) {
	members := cluster.ListMembers()
	getURL := func(role service.Role) string { return append(members.FilterByRole(role), members[0])[0].HTTPURL }
	program, connection := quoteForShell(config.Executable), ""
	if path, _ := exec.LookPath("quorlog"); path == config.Executable {
		program = "quorlog"
	}
	curl := "curl"
	if config.IsSecure {
		curl += " --config " + quoteForShell(members[0].GetCurlConfigPath())
	}
	if config.BasePort != localcluster.DefaultBasePort || config.IsSecure {
		connection = " --cluster-file " + quoteForShell(cluster.ManifestPath())
	}
	if gateways := members.FilterByRole(service.RoleGateway); len(gateways) > 0 {
		fmt.Fprintf(output, "Kafka:     %s\n", gateways[0].KafkaAddress)
	}
	fmt.Fprintf(output, `Dashboard: %[3]s
Members:   %[1]s
Logs:      %[2]s

Try these in another terminal:

  %[7]s -H 'Idempotency-Key: hello-1' --data-binary 'hello' %[3]s/v1/events
  %[7]s '%[4]s/v1/events?from=0&encoding=text'
  %[5]s append%[6]s --request-id hello-2 'hello again'
  %[5]s read%[6]s
  %[5]s status%[6]s

Press Ctrl-C to stop.
`, cluster.ManifestPath(), filepath.Dir(members[0].LogFile), getURL(service.RoleGateway), getURL(service.RoleFollower), program, connection, curl)
}
