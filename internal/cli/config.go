package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
)

func newConfigCommand() *cobra.Command {
	return newCommandGroup("config", "Print or change the settings that all voters share", newConfigGetCommand(), newConfigSetCommand())
}

func newConfigGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get [NAME]", Short: "List the settings, or print the value of one", Args: addUsageToError(cobra.MaximumNArgs(1))}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = addConnectionFlags(command).bindVoterClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		settings, err := cluster.ListSettings(command.Context())
		switch {
		case err != nil:
			return err
		case len(arguments) == 1:
			index := slices.IndexFunc(settings, func(setting client.Setting) bool { return setting.Name == arguments[0] })
			if index < 0 {
				return fmt.Errorf("the setting %q does not exist; `quorlog config get` lists those that do", arguments[0])
			}
			return printSetting(command, settings[index], *isJSON)
		case *isJSON:
			return printJSON(command.OutOrStdout(), map[string]any{"settings": settings})
		}
		rows := [][]string{{"SETTING", "VALUE", "DESCRIPTION"}}
		for _, setting := range settings {
			rows = append(rows, []string{setting.Name, setting.Value, setting.Description})
		}
		return printTable(command.OutOrStdout(), rows)
	})
	return command
}

func newConfigSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set NAME VALUE", Short: "Change a setting, with an admin token, and print its value", Args: addUsageToError(cobra.ExactArgs(2)),
		Example: "  quorlog config set leader-zones zone-2,zone-1",
	}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = addConnectionFlags(command).bindVoterClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		stored, err := cluster.SetSetting(command.Context(), arguments[0], arguments[1])
		if err != nil {
			return err
		}
		return printSetting(command, stored, *isJSON)
	})
	return command
}

func printSetting(command *cobra.Command, setting client.Setting, isJSON bool) error {
	if isJSON {
		return printJSON(command.OutOrStdout(), setting)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), escapeLines(setting.Value))
	return err
}
