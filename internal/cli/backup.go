package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/server/voter/restore"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIR --output DIRECTORY",
		Short: "Copy the data directory of a stopped voter, with proof that the copy is complete",
		Long: `Copy the data directory of a stopped voter, damaged or not, and add a manifest of its files,
sizes and checksums. "quorlog verify" and "quorlog restore" can then tell a complete copy from a
partial one, however it is moved later. Events that the voter has left to an archive are not in it.`,
		Example: `  quorlog backup /var/lib/quorlog --output /mnt/backups/v1
  quorlog backup /var/lib/quorlog --output - | zstd > v1.tar.zst`,
		Args: cobra.MaximumNArgs(1),
	}
	output := command.Flags().String("output", "", "new or empty `DIRECTORY` for the copy, or - for a tar stream on standard output")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		outputDirectory := *output
		switch _, terminalError := unix.IoctlGetTermios(int(os.Stdout.Fd()), unix.TCGETS); {
		case len(arguments) == 0 || *output == "":
			return errors.New("backup needs a stopped voter's data directory and --output, as in `quorlog backup /var/lib/quorlog --output /mnt/backups/v1`")
		case *output == "-" && terminalError == nil:
			return errors.New("--output is -, and standard output is a terminal; redirect it to a file or a pipe")
		case *output == "-":
			outputDirectory = ""
		}
		result, err := restore.WriteBackup(command.Context(), arguments[0], outputDirectory, command.OutOrStdout())
		if err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "Copied %s (%s) of cluster %s. The log ends at offset %d.\n",
			formatCount(result.FileCount, "file"), humanize.Bytes(uint64(result.TotalBytes)), result.ClusterID, result.EndOffset)
		if result.Defect != "" {
			fmt.Fprintf(command.ErrOrStderr(), "`quorlog verify` will not call this backup complete, because its source is not: %s.\n", escapeText(result.Defect))
		}
		return nil
	}
	return command
}
