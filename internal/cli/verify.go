package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/server/voter/restore"
)

var damageRemedies = map[service.Role]string{
	service.RoleVoter:    "keep the directory and start the voter, which repairs it from the other members. If it is a copy, copy it again",
	service.RoleFollower: "it is only a cache, so it can be emptied",
}

var errUnproven = errors.New("nothing proves that it is complete")

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [DIR]",
		Short: "Check the data directory of a stopped member",
		Long: `Check every checksum, and the checksum chain, in the data directory of a stopped voter
or follower, or in a backup. It writes nothing. It exits 0 for a voter's own directory, a complete
backup or an intact follower, 1 if it finds damage, and 3 for a copy that it cannot prove complete.`,
		Args: cobra.MaximumNArgs(1),
	}
	directory := command.Flags().String("data-dir", "", "the member's data `DIR`, if there is no argument")
	isJSON := command.Flags().Bool("json", false, "print JSON instead of tables")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if len(arguments) > 0 {
			*directory = arguments[0]
		}
		if *directory == "" {
			return errors.New("verify needs a member's data directory, such as quorlog-data/data/voter-1")
		}
		// Verify needs no cleanup, so a signal may end the process.
		signal.Reset()
		report, err := restore.Verify(context.Background(), *directory)
		if err != nil {
			return err
		}
		if *isJSON {
			err = printJSON(command.OutOrStdout(), report)
		} else {
			err = printVerifyReport(command.OutOrStdout(), report)
		}
		if len(report.Damage) > 0 {
			return fmt.Errorf("%s is damaged; %s", *directory, damageRemedies[report.Role])
		}
		if report.Completeness == restore.Unknown {
			return fmt.Errorf("%s has no damage, but %w: %s. Run `quorlog backup` on the voter's own directory", *directory, errUnproven, report.UnprovenReason)
		}
		return err
	}
	return command
}

func printVerifyReport(output io.Writer, report restore.Report) error {
	result := "intact"
	if len(report.Damage) > 0 {
		result = "damaged"
	} else if report.UnstoredBatchCount > 0 {
		result = fmt.Sprintf("intact, but lacks at least %d committed batches; the voter fetches them at its next start, and a restore needs another copy of them", report.UnstoredBatchCount)
	} else if report.HasTornTail {
		result = "intact; the next start removes an incomplete last write"
	}
	rows := [][]string{
		{"role", string(report.Role)},
		{"name", report.Name},
		{"cluster ID", report.ClusterID},
		{"segments", fmt.Sprintf("%d (%s)", report.SegmentCount, humanize.Bytes(uint64(report.TotalBytes)))},
		{"end offset", fmt.Sprint(report.EndOffset)},
		{"result", result},
		{"completeness", string(report.Completeness)},
	}
	if len(report.Damage) > 0 {
		rows = append(rows, nil, []string{"FILE", "BATCHES", "DAMAGE"})
	}
	for _, damage := range report.Damage {
		batches := ""
		if damage.Range.First > 0 {
			batches = fmt.Sprintf("%d-%d", damage.Range.First, damage.Range.Last)
		}
		rows = append(rows, []string{damage.File, batches, damage.Detail})
	}
	return printTable(output, rows)
}
