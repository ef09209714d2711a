// Command quorlog-chaos runs a real quorlog cluster under load, injects faults, and checks what
// the clients sent and received against the promises P1 to P5.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/testing/chaos/fsyncfault"
	"github.com/quorlog/quorlog/internal/testing/chaos/netfault"
)

func main() {
	if err := runProgram(); err != nil {
		fmt.Fprintln(os.Stderr, "quorlog-chaos:", err)
		os.Exit(1)
	}
}

func runProgram() error {
	if fsyncfault.IsWrapper() {
		return fsyncfault.ExecWrappedCommand()
	}
	if netfault.IsDelayProcess() {
		return netfault.RunDelayProcess()
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	// A closed output pipe must not end the process before it has deleted the cluster's data.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	root := &cobra.Command{
		Use:               "quorlog-chaos",
		Long:              "quorlog-chaos runs a real cluster under load, injects faults, and checks the promises P1 to P5.",
		SilenceUsage:      true,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(newRunCommand(), newListCommand())
	return root.ExecuteContext(ctx)
}
