package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/base/service"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  rejectArguments,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), formatVersion())
		},
	}
}

func formatVersion() string {
	return fmt.Sprintf("quorlog %s %s %s/%s", service.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
