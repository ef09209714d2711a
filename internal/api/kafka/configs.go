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

var errConfigChange = fmt.Errorf("the configs of brokers are fixed, and those of a topic are set once, by CreateTopics: %w", kerr.PolicyViolation)

type describedConfig struct {
	name, value string
	valueType   kmsg.ConfigType
	source      kmsg.ConfigSource
}

// brokerConfigs has the values of Kafka's settings that are nearest to what the log does.
var brokerConfigs = []describedConfig{
	{"auto.create.topics.enable", "true", kmsg.ConfigTypeBoolean, kmsg.ConfigSourceDefaultConfig},
	{"delete.topic.enable", "false", kmsg.ConfigTypeBoolean, kmsg.ConfigSourceDefaultConfig},
	{"message.max.bytes", strconv.Itoa(event.MaxAppendBytes), kmsg.ConfigTypeInt, kmsg.ConfigSourceDefaultConfig},
	{"min.insync.replicas", "1", kmsg.ConfigTypeInt, kmsg.ConfigSourceDefaultConfig},
	{"num.partitions", strconv.Itoa(service.DefaultPartitionCount), kmsg.ConfigTypeInt, kmsg.ConfigSourceDefaultConfig},
}

func (c *connection) serveDescribeConfigs(ctx context.Context, received *request, body *kmsg.DescribeConfigsRequest) kmsg.Response {
	filter, isDescribed := c.newPartitionFilter(received), map[string]bool{}
	return &kmsg.DescribeConfigsResponse{Resources: mapSlice(body.Resources, func(resource kmsg.DescribeConfigsRequestResource) kmsg.DescribeConfigsResponseResource {
		configs, err := listConfigs(ctx, filter, resource)
		// A response is far larger than its request, so repetitions must not multiply it.
		if resource.ResourceType == kmsg.ConfigResourceTypeTopic && err == nil {
			if isDescribed[resource.ResourceName] {
				err = fmt.Errorf("the request names topic %q more than once: %w", resource.ResourceName, kerr.InvalidRequest)
			}
			isDescribed[resource.ResourceName] = true
		}
		result := kmsg.DescribeConfigsResponseResource{
			ResourceType: resource.ResourceType, ResourceName: resource.ResourceName, ErrorCode: received.reportError(adminErrors, err), ErrorMessage: getErrorMessage(err),
		}
		for _, current := range configs {
			if err == nil && (len(resource.ConfigNames) == 0 || slices.Contains(resource.ConfigNames, current.name)) {
				result.Configs = append(result.Configs, kmsg.DescribeConfigsResponseResourceConfig{
					Name: current.name, Value: &current.value, ReadOnly: true, ConfigType: current.valueType,
					Source: current.source, IsDefault: current.source == kmsg.ConfigSourceDefaultConfig,
				})
			}
		}
		return result
	})}
}

func listConfigs(ctx context.Context, filter *partitionFilter, resource kmsg.DescribeConfigsRequestResource) ([]describedConfig, error) {
	switch resource.ResourceType {
	case kmsg.ConfigResourceTypeTopic:
		found, err := filter.admitTopic(ctx, resource.ResourceName)
		return listTopicConfigs(found), err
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
