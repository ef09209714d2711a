package logstate

import (
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// These start calls that the voter serves instead of its Server.
const (
	OperationAssignVoter uint8 = iota + 128
	OperationGrantPermits
	OperationReportUsage
)

// AuthorizeCall limits the writes of followers and gateways to the keys that they write for
// clients. role is from the caller's certificate, and empty without credentials.
func AuthorizeCall(role service.Role, request []byte) error {
	operation, record, _ := decodeCall(request) // CallState refuses a malformed call.
	if operation == OperationAssignVoter && role != "" && role != service.RoleVoter {
		return problem.Errorf(problem.Forbidden, "only a voter may pass on an assignment, and the caller is a %s", role)
	}
	if role == "" || role == service.RoleVoter || operation != operationWrite {
		return nil
	}
	// Members cache topics for ever, so none may change or delete one.
	isTopicCreation := strings.HasPrefix(record.Key, TopicPrefix) && record.Condition == event.StateCondition{Key: record.Key}
	if !isTopicCreation && !strings.HasPrefix(record.Key, CursorPrefix) && !strings.HasPrefix(record.Key, KafkaPrefix) && !strings.HasPrefix(record.Key, WriterPrefix) {
		return problem.Errorf(problem.Forbidden, "only a voter may write the key %.100q, and the caller is a %s", record.Key, role)
	}
	return nil
}
