package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
)

func newTopicsCommand() *cobra.Command {
	command := newTopicListCommand("topics", "List the topics with their partition counts, or create or describe one")
	command.AddCommand(
		newTopicListCommand("list", "List the topics with their partition counts"),
		newTopicCreateCommand(),
		newTopicCommand("describe NAME", "Print a topic's partition count and first offset", func(command *cobra.Command, cluster *client.Client, name string) (client.Topic, error) {
			return cluster.GetTopic(command.Context(), name)
		}),
	)
	return command
}

func newTopicListCommand(usage, summary string) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: addUsageToError(cobra.NoArgs)}
	isJSON := command.Flags().Bool("json", false, "print JSON instead of a table")
	command.RunE = addConnectionFlags(command).bindVoterClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		topics, err := cluster.ListTopics(command.Context())
		if err != nil {
			return err
		} else if *isJSON {
			return printJSON(command.OutOrStdout(), map[string]any{"topics": topics})
		}
		return printTopics(command.OutOrStdout(), topics...)
	})
	return command
}

func newTopicCreateCommand() *cobra.Command {
	var partitionCount int
	var isVersioned bool
	command := newTopicCommand("create NAME", "Create a topic, whose partition count can never change", func(command *cobra.Command, cluster *client.Client, name string) (client.Topic, error) {
		if partitionCount < 1 || partitionCount > client.MaxPartitionCount {
			return client.Topic{}, fmt.Errorf("--partitions is %d; use 1 to %d", partitionCount, client.MaxPartitionCount)
		}
		if isVersioned {
			return cluster.CreateVersionedTopic(command.Context(), name, partitionCount)
		}
		return cluster.CreateTopic(command.Context(), name, partitionCount)
	})
	command.Flags().IntVar(&partitionCount, "partitions", client.DefaultPartitionCount, "the most consumers of one group that can share the topic")
	command.Flags().BoolVar(&isVersioned, "versioned", false, "store an event only if its key has the version that it expects; this can never change either")
	return command
}

// newTopicCommand returns a command that prints the result of queryTopic.
func newTopicCommand(usage, summary string, queryTopic func(command *cobra.Command, cluster *client.Client, name string) (client.Topic, error)) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: addUsageToError(cobra.ExactArgs(1))}
	isJSON := command.Flags().Bool("json", false, "print JSON instead of a table")
	command.RunE = addConnectionFlags(command).bindVoterClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		topic, err := queryTopic(command, cluster, arguments[0])
		if err != nil {
			return err
		} else if *isJSON {
			return printJSON(command.OutOrStdout(), topic)
		}
		return printTopics(command.OutOrStdout(), topic)
	})
	return command
}

func printTopics(output io.Writer, topics ...client.Topic) error {
	rows := [][]string{{"TOPIC", "PARTITIONS", "FIRST OFFSET"}}
	for _, topic := range topics {
		rows = append(rows, []string{topic.Name, fmt.Sprint(topic.PartitionCount), fmt.Sprint(topic.FirstOffset)})
	}
	if slices.ContainsFunc(topics, func(topic client.Topic) bool { return topic.IsVersioned }) {
		rows[0] = append(rows[0], "VERSIONED")
		for index, topic := range topics {
			rows[index+1] = append(rows[index+1], fmt.Sprint(topic.IsVersioned))
		}
	}
	return printTable(output, rows)
}
