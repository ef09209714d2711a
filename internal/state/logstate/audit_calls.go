package logstate

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// hasAuditTrail first hears from a leader if it must, because a new member knows no feature level.
func (c *Client) hasAuditTrail(ctx context.Context) (_ bool, err error) {
	if c.getFeatureLevel() < wire.FeatureLevel4 {
		_, err = c.uplink.ConfirmCommit(ctx)
	}
	return c.getFeatureLevel() >= wire.FeatureLevel4, err
}

// completeAuditNote returns a copy of note that names a member, or nil while a voter may be unable to decode it.
func (c *Client) completeAuditNote(ctx context.Context, note *event.AuditNote) (*event.AuditNote, error) {
	if note == nil {
		return nil, nil
	}
	if hasTrail, err := c.hasAuditTrail(ctx); !hasTrail {
		return nil, err
	}
	completed := *note
	completed.Member = cmp.Or(note.Member, c.memberName)
	return &completed, nil
}

// ReadAuditPage implements service.AuditReader.
func (c *Client) ReadAuditPage(ctx context.Context, query service.AuditQuery) (page service.AuditPage, _ error) {
	if err := query.Validate(); err != nil {
		return page, err
	}
	if hasTrail, err := c.hasAuditTrail(ctx); !hasTrail {
		return page, cmp.Or(err, problem.Errorf(problem.InvalidRequest, "the audit trail needs feature level 4; upgrade the members that `quorlog status` names"))
	}
	query.Since = query.Since.UTC()
	encoded, _ := json.Marshal(query) // Validate has checked the year.
	reply, err := c.uplink.CallState(ctx, append([]byte{operationReadAudit}, encoded...))
	if err != nil {
		return page, err
	}
	// The token may have been revoked while the call waited for a leader.
	if err := auth.GetGrant(ctx).RequireLease(); err != nil {
		return page, err
	}
	return page, json.Unmarshal(reply, &page)
}

// serveAuditPage executes the rest of an operationReadAudit.
func (s Server) serveAuditPage(ctx context.Context, encodedQuery []byte) ([]byte, error) {
	var query service.AuditQuery
	if err := cmp.Or(json.Unmarshal(encodedQuery, &query), query.Validate()); err != nil {
		return nil, problem.Convert(err, problem.InvalidRequest)
	}
	commit, err := s.Confirmer.ConfirmCommit(ctx)
	if err != nil {
		return nil, err
	}
	var page service.AuditPage
	// The page is encoded after the replica's mutex is released.
	if _, err := s.encodeAtCommit(ctx, commit, func(machine *Machine) []byte {
		page = machine.ReadAuditPage(query)
		return []byte{}
	}); err != nil {
		return nil, err
	}
	return json.Marshal(page)
}

// waitForAuditLevel keeps a note from a log whose voters may be unable to decode it. The sender may learn of the level before the replica does.
func (s Server) waitForAuditLevel(ctx context.Context, record event.ControlRecord) error {
	if record.Audit != nil && s.Replica.WaitUntil(ctx, func(machine *Machine) bool { return machine.FeatureLevel() >= wire.FeatureLevel4 }) != nil {
		return problem.Errorf(problem.Lagging, "the audit note of %q needs feature level 4, which the leader's state has not reached; retry later", record.Key)
	}
	return nil
}
