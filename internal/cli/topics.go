package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
)

func newTopicsCommand() *cobra.Command {
	command := newTopicListCommand("topics", "List the topics with their partition counts, or create, describe, extend or delete one")
	command.AddCommand(
		newTopicListCommand("list", "List the topics with their partition counts"),
		newTopicCreateCommand(),
		newAddPartitionsCommand(),
		newTopicDeleteCommand(),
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
	var isVersioned, hasDenseOffsets bool
	command := newTopicCommand("create NAME", "Create a topic", func(command *cobra.Command, cluster *client.Client, name string) (client.Topic, error) {
		if partitionCount < 1 || partitionCount > client.MaxPartitionCount {
			return client.Topic{}, fmt.Errorf("--partitions is %d; use 1 to %d", partitionCount, client.MaxPartitionCount)
		}
		return cluster.CreateTopicWithOptions(command.Context(), client.Topic{Name: name, PartitionCount: partitionCount, IsVersioned: isVersioned, HasDenseOffsets: hasDenseOffsets})
	})
	command.Flags().IntVar(&partitionCount, "partitions", client.DefaultPartitionCount, "the most consumers of one group that can share the topic")
	command.Flags().BoolVar(&isVersioned, "versioned", false, "store an event only if its key has the version that it expects; this can never change")
	command.Flags().BoolVar(&hasDenseOffsets, "dense-offsets", false, "give Kafka's clients consecutive offsets in each partition, instead of the log's; this can never change")
	return command
}

func newAddPartitionsCommand() *cobra.Command {
	var partitionCount int
	command := newTopicCommand("add-partitions NAME", "Raise a topic's partition count; later events of a key may get another partition", func(command *cobra.Command, cluster *client.Client, name string) (client.Topic, error) {
		if partitionCount < 1 || partitionCount > client.MaxPartitionCount {
			return client.Topic{}, fmt.Errorf("--total is %d; give the new partition count, from 1 to %d", partitionCount, client.MaxPartitionCount)
		}
		return cluster.AddPartitions(command.Context(), name, partitionCount)
	})
	command.Flags().IntVar(&partitionCount, "total", 0, "the new partition count, which can never fall again (required)")
	return command
}

func newTopicDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete NAME", Short: "Delete a topic and its Kafka groups' offsets; its events stay in the log, and its name cannot be used again", Args: addUsageToError(cobra.ExactArgs(1))}
	isJSON := command.Flags().Bool("json", false, "print JSON instead of text")
	command.RunE = addConnectionFlags(command).bindVoterClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		deletion, err := cluster.DeleteTopic(command.Context(), arguments[0])
		if err != nil {
			return err
		} else if *isJSON {
			return printJSON(command.OutOrStdout(), deletion)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "deleted topic %s; %s\n", deletion.Name, deletion.Notice)
		return err
	})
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
	addColumn := func(heading string, isSet func(client.Topic) bool) {
		if slices.ContainsFunc(topics, isSet) {
			rows[0] = append(rows[0], heading)
			for index, topic := range topics {
				rows[index+1] = append(rows[index+1], fmt.Sprint(isSet(topic)))
			}
		}
	}
	addColumn("VERSIONED", func(topic client.Topic) bool { return topic.IsVersioned })
	addColumn("DENSE OFFSETS", func(topic client.Topic) bool { return topic.HasDenseOffsets })
	return printTable(output, rows)
}
