package kafkaapi

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

var errConfigChange = fmt.Errorf("configs are fixed, because all topics share one log and its retention: %w", kerr.PolicyViolation)

// fixedConfig is the value of a Kafka setting that is nearest to what the log does.
type fixedConfig struct {
	name, value string
	valueType   kmsg.ConfigType
}

var (
	topicConfigs = []fixedConfig{
		// No record is ever removed. Tools take this value to mean that offsets have gaps.
		{"cleanup.policy", "compact", kmsg.ConfigTypeList},
		{"compression.type", "uncompressed", kmsg.ConfigTypeString},
		{"max.message.bytes", strconv.Itoa(event.MaxAppendBytes), kmsg.ConfigTypeInt},
		{"message.timestamp.type", "CreateTime", kmsg.ConfigTypeString},
		{"retention.bytes", "-1", kmsg.ConfigTypeLong},
		{"retention.ms", "-1", kmsg.ConfigTypeLong},
	}
	brokerConfigs = []fixedConfig{
		{"auto.create.topics.enable", "true", kmsg.ConfigTypeBoolean},
		{"delete.topic.enable", "false", kmsg.ConfigTypeBoolean},
		{"message.max.bytes", strconv.Itoa(event.MaxAppendBytes), kmsg.ConfigTypeInt},
		{"num.partitions", strconv.Itoa(service.DefaultPartitionCount), kmsg.ConfigTypeInt},
	}
)

func (c *connection) serveDescribeConfigs(ctx context.Context, received *request, body *kmsg.DescribeConfigsRequest) kmsg.Response {
	filter := c.newPartitionFilter(received)
	return &kmsg.DescribeConfigsResponse{Resources: mapSlice(body.Resources, func(resource kmsg.DescribeConfigsRequestResource) kmsg.DescribeConfigsResponseResource {
		configs, err := listConfigs(ctx, filter, resource)
		result := kmsg.DescribeConfigsResponseResource{
			ResourceType: resource.ResourceType, ResourceName: resource.ResourceName, ErrorCode: received.reportError(adminErrors, err), ErrorMessage: getErrorMessage(err),
		}
		for _, current := range configs {
			if err == nil && (len(resource.ConfigNames) == 0 || slices.Contains(resource.ConfigNames, current.name)) {
				result.Configs = append(result.Configs, kmsg.DescribeConfigsResponseResourceConfig{
					Name: current.name, Value: &current.value, ReadOnly: true, IsDefault: true, Source: kmsg.ConfigSourceDefaultConfig, ConfigType: current.valueType,
				})
			}
		}
		return result
	})}
}

func listConfigs(ctx context.Context, filter *partitionFilter, resource kmsg.DescribeConfigsRequestResource) ([]fixedConfig, error) {
	switch resource.ResourceType {
	case kmsg.ConfigResourceTypeTopic:
		_, err := filter.admitTopic(ctx, resource.ResourceName)
		return topicConfigs, err
	case kmsg.ConfigResourceTypeBroker:
		return brokerConfigs, nil
	default:
		return nil, fmt.Errorf("only topics and brokers have configs, and the resource type is %s: %w", resource.ResourceType, kerr.InvalidRequest)
	}
}

func (c *connection) serveAlterConfigs(_ context.Context, received *request, body *kmsg.AlterConfigsRequest) kmsg.Response {
	return &kmsg.AlterConfigsResponse{Resources: mapSlice(body.Resources, func(resource kmsg.AlterConfigsRequestResource) kmsg.AlterConfigsResponseResource {
		return refuseConfigChange(received, resource.ResourceType, resource.ResourceName)
	})}
}

func (c *connection) serveIncrementalAlterConfigs(_ context.Context, received *request, body *kmsg.IncrementalAlterConfigsRequest) kmsg.Response {
	return &kmsg.IncrementalAlterConfigsResponse{Resources: mapSlice(body.Resources, func(resource kmsg.IncrementalAlterConfigsRequestResource) kmsg.IncrementalAlterConfigsResponseResource {
		return kmsg.IncrementalAlterConfigsResponseResource(refuseConfigChange(received, resource.ResourceType, resource.ResourceName))
	})}
}

func refuseConfigChange(received *request, resourceType kmsg.ConfigResourceType, name string) kmsg.AlterConfigsResponseResource {
	return kmsg.AlterConfigsResponseResource{
		ResourceType: resourceType, ResourceName: name, ErrorCode: received.reportError(adminErrors, errConfigChange), ErrorMessage: getErrorMessage(errConfigChange),
	}
}
