// Package cli implements the commands of the quorlog binary.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// The exit codes.
const (
	exitSuccess  = 0
	exitFailure  = 1
	exitNoQuorum = 3
	// exitPlanOnly is that of errPlanOnly, and exitUnproven that of errUnproven.
	exitPlanOnly = 2
	exitUnproven = 3
)

// Run executes the command that arguments name, and returns the process's exit code.
func Run(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)

	root := newRootCommand()
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if command.Name() == "serve" {
		stop() // A failed member must exit also while its log's destination blocks.
	}
	_, _ = writeLines(ctx.Done(), os.Stderr, fmt.Appendln(nil, "quorlog:", escapeLines(err.Error()))) // The exit code remains.
	switch {
	case errors.Is(err, errNoQuorum), errors.Is(err, errQuorumUnreachable):
		return exitNoQuorum
	case errors.Is(err, errPlanOnly):
		return exitPlanOnly
	case errors.Is(err, errUnproven):
		return exitUnproven
	}
	return exitFailure
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use: "quorlog",
		Long: `quorlog is a replicated, totally ordered event log with exactly-once appends.

Start a local cluster with "quorlog dev". Every flag has an environment variable:
QUORLOG_DATA_DIR sets --data-dir, and so on. For --key, --key-base64, --topic,
--header, --partition and --until of read and tail, it starts with QUORLOG_READ_.`,
		SilenceUsage:  true,
		SilenceErrors: true,
		Version:       formatVersion(),
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			if err := applyEnvironment(command.Flags()); err != nil {
				return err
			}
			return trimListFlags(command.Flags())
		},
	}
	root.SetVersionTemplate("{{.Version}}\n")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return addHelpHint(command, explainFlagError(err))
	})
	root.AddCommand(
		newDevCommand(),
		newInitCommand(),
		newCredentialsCommand(),
		newTokenCommand(),
		newServeCommand(),
		newClusterCommand(),
		newAppendCommand(),
		newReadCommand(),
		newTailCommand(),
		newCursorsCommand(),
		newTopicsCommand(),
		newWritersCommand(),
		newTrimCommand(),
		newConfigCommand(),
		newStatusCommand(),
		newMembersCommand(),
		newElectionsCommand(),
		newTransferLeaderCommand(),
		newVotersCommand(),
		newRecoverCommand(),
		newRestoreCommand(),
		newBackupCommand(),
		newArchiveCommand(),
		newVerifyCommand(),
		newBenchCommand(),
		newVersionCommand(),
	)
	requireDecimalIntegers(root)
	registerChoiceCompletions(root)
	return root
}

// newCommandGroup returns a command that only has subcommands, and fails on an unknown one.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	group.AddCommand(subcommands...)
	return group
}
