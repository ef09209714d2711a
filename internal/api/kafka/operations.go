package kafkaapi

import (
	"math"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/auth"
)

// operationTable lists the ACL operations that each scope permits on one kind of resource.
type operationTable map[auth.Scope][]kmsg.ACLOperation

var (
	clusterOperations = operationTable{
		auth.ScopeAny:    {kmsg.ACLOperationDescribe, kmsg.ACLOperationDescribeConfigs},
		auth.ScopeAppend: {kmsg.ACLOperationIdempotentWrite},
	}
	topicOperations = operationTable{
		auth.ScopeAny:    {kmsg.ACLOperationDescribe, kmsg.ACLOperationDescribeConfigs},
		auth.ScopeAppend: {kmsg.ACLOperationWrite, kmsg.ACLOperationCreate},
		auth.ScopeRead:   {kmsg.ACLOperationRead},
	}
	groupOperations = operationTable{auth.ScopeRead: {kmsg.ACLOperationRead, kmsg.ACLOperationDescribe, kmsg.ACLOperationDelete}}
)

// encodeOperations returns the bit field of the operations that grant permits, or Kafka's value for "not requested".
func (t operationTable) encodeOperations(grant *auth.Grant, isRequested bool) (bits int32) {
	if !isRequested {
		return math.MinInt32
	}
	for scope, operations := range t {
		for _, operation := range operations {
			if grant.HasScope(scope) {
				bits |= 1 << operation
			}
		}
	}
	return bits
}
