package logstate

import (
	"strconv"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/audit"
)

const auditSizeKey = SettingPrefix + audit.SizeSetting

// parseAuditPoolBytes takes the value of auditSizeKey, which is nil for the default.
func parseAuditPoolBytes(value []byte) int {
	kibibytes, err := strconv.Atoi(string(value))
	if err != nil {
		kibibytes = audit.DefaultSizeKiB
	}
	return min(max(kibibytes, audit.MinSizeKiB), audit.MaxSizeKiB) << 10
}

func (m *Machine) getAuditPoolBytes() int { return parseAuditPoolBytes(m.entries[auditSizeKey].Value) }

// selectAuditNote returns the note that write adds to the trail if it takes effect, or nil. The deletion of an absent key changes nothing.
func (m *Machine) selectAuditNote(write event.StateWrite, keyExists bool) *event.AuditNote {
	if m.featureLevel < wire.FeatureLevel4 || write.Value == nil && !keyExists {
		return nil
	}
	return write.Audit
}

// hasAuditRoom is always true for the changes that repair a cluster or end a misuse. None can be repeated cheaply: a token is
// revoked once, tokens and topics are bounded, the others need an election or a recovery, and the size of the pools can double only 13 times.
func (m *Machine) hasAuditRoom(write event.StateWrite, keyExists bool) bool {
	switch write.Audit.Action {
	case event.AuditTopicCreate:
		return !keyExists || m.trail.HasRoom(write.Audit, m.getAuditPoolBytes())
	case event.AuditTokenRevoke, event.AuditVoterAssign, event.AuditVoterAttest, event.AuditLeaderTransfer, event.AuditClusterFork, event.AuditClusterResume:
		return true
	}
	poolBytes := m.getAuditPoolBytes()
	isDoubling := write.Key == auditSizeKey && poolBytes < audit.MaxSizeKiB<<10 && parseAuditPoolBytes(write.Value) >= min(2*poolBytes, audit.MaxSizeKiB<<10)
	return isDoubling || m.trail.HasRoom(write.Audit, poolBytes)
}

// ReadAuditPage executes a valid query.
func (m *Machine) ReadAuditPage(query service.AuditQuery) service.AuditPage {
	return m.trail.ReadPage(query)
}

// ListAuditWarnings describes the shares of the audit trail that are nearly used up.
func (r *Replica) ListAuditWarnings() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.trail.ListWarnings(r.machine.getAuditPoolBytes())
}
