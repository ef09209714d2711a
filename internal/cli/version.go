package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/service"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "quorlog %s %s %s/%s\n", service.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
