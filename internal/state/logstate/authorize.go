package logstate

import (
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/audit"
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
	isTopicWrite := strings.HasPrefix(record.Key, TopicPrefix) && record.Condition.Key == record.Key && (record.Condition.Version == 0 || isAuditedTopicChange(record.StateWrite))
	if !isTopicWrite && !strings.HasPrefix(record.Key, CursorPrefix) && !strings.HasPrefix(record.Key, KafkaPrefix) && !strings.HasPrefix(record.Key, WriterPrefix) {
		return problem.Errorf(problem.Forbidden, "only a voter may write the key %.100q, and the caller is a %s", record.Key, role)
	}
	// Otherwise one such member could displace the entries without a token, or add entries that no limit refuses.
	if note := record.Audit; note != nil && (note.TokenID == "" || !audit.IsAboutReaderOrWriter(note.Action) && (!isTopicWrite || record.Condition.Version == 0 && note.Action != event.AuditTopicCreate)) {
		return problem.Errorf(problem.Forbidden, "only a voter may record the action %q with the token ID %q, and the caller is a %s", note.Action, note.TokenID, role)
	}
	return nil
}

// isAuditedTopicChange reports whether write has the note of a change of its topic. That also makes it wait for feature level 4.
func isAuditedTopicChange(write event.StateWrite) bool {
	changed, err := DecodeTopic(service.StateEntry{Key: write.Key, Value: write.Value})
	switch note := write.Audit; {
	case err != nil || note == nil || note.Target != changed.Name:
		return false
	case changed.IsDeleted:
		return note.Action == event.AuditTopicDelete && note.IsAdmin
	case changed.EarlierCounts != "":
		return note.Action == event.AuditTopicAddPartitions && note.IsAdmin
	default:
		return note.Action == event.AuditTopicCreate
	}
}
