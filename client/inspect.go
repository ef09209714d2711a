package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// Attestation is an operator's statement that lets a waiting voter proceed.
type Attestation = service.Attestation

// AttestNotRestored states that the voter's disk was not restored from an image.
const AttestNotRestored = service.AttestNotRestored

// ClusterCommand is an order of `quorlog cluster` to one voter, such as ClusterCommand{Action: "create"}.
type ClusterCommand = struct {
	Action service.ClusterAction `json:"action"`
	// SharesArchive permits an archive that already holds another cluster.
	SharesArchive bool `json:"shares_archive,omitempty"`
	// AcceptsLoss permits a restored log that supersedes a cluster with events that the restore did not know of.
	AcceptsLoss bool `json:"accepts_loss,omitempty"`
	// IsRepeated states that the sender repeats the action "create" until a cluster has formed, so the order ends with its request. That of a restored voter always does.
	// A fork that supersedes its parent needs it, because only that action lets the new cluster confirm writes.
	IsRepeated bool `json:"repeated,omitempty"`
	// Fork is set for the actions "check_fork" and "fork".
	Fork *service.Fork `json:"fork,omitempty"`
	// SupersededBy is the cluster ID that the action "resume" overrides.
	SupersededBy string `json:"superseded_by,omitempty"`
}

// GetStatus returns the status of the member at address, or of any reachable server if address
// is empty. It needs no quorum and does not retry.
func (c *Client) GetStatus(ctx context.Context, address string) (Status, error) {
	var status Status
	err := c.inspectServer(ctx, address, func(ctx context.Context, current *session) error {
		return current.fetchDocument(ctx, clientproto.KindStatus, &status)
	})
	return status, err
}

// ListMembers returns all members as the one at address sees them, or as any reachable server
// does if address is empty. It needs no quorum and does not retry.
func (c *Client) ListMembers(ctx context.Context, address string) ([]Member, error) {
	var members []Member
	err := c.inspectServer(ctx, address, func(ctx context.Context, current *session) error {
		return current.fetchDocument(ctx, clientproto.KindMembers, &members)
	})
	return members, err
}

// ListElections returns the recent elections, declined ones included, that the member at address
// collects from the voters. An empty address selects any reachable server. It needs no quorum and
// does not retry.
func (c *Client) ListElections(ctx context.Context, address string) (ElectionReport, error) {
	var report ElectionReport
	err := c.inspectServer(ctx, address, func(ctx context.Context, current *session) error {
		return current.fetchDocument(ctx, clientproto.KindElections, &report)
	})
	return report, err
}

// Attest gives an operator's statement to the waiting voter at address. A false statement can
// lose acknowledged events.
func (c *Client) Attest(ctx context.Context, address string, attestation Attestation) error {
	if err := validateAddress(address); err != nil {
		return err
	}
	return c.inspectServer(ctx, address, func(ctx context.Context, current *session) error {
		_, err := current.roundTrip(ctx, clientproto.Request{Kind: clientproto.KindAttest, Attestation: attestation})
		return err
	})
}

// SendClusterCommand gives an operator's order to the voter at address. It takes effect once all voters have it, and does not retry.
func (c *Client) SendClusterCommand(ctx context.Context, address string, command ClusterCommand) error {
	if err := validateAddress(address); err != nil {
		return err
	}
	return c.inspectServer(ctx, address, func(ctx context.Context, current *session) error {
		_, err := current.roundTrip(ctx, clientproto.Request{Kind: clientproto.KindClusterCommand, ClusterCommand: &command})
		return err
	})
}

// TransferLeadership asks the leader at address to hand over to the voter named successor, or to
// the best one if successor is empty. It returns the new leader's name, and does not retry.
func (c *Client) TransferLeadership(ctx context.Context, address, successor string) (leader string, err error) {
	if err := validateAddress(address); err != nil {
		return "", err
	}
	err = c.inspectServer(ctx, address, func(ctx context.Context, current *session) error {
		return current.requestDocument(ctx, clientproto.Request{Kind: clientproto.KindTransfer, Successor: successor}, &leader)
	})
	return leader, err
}

func (c *Client) inspectServer(ctx context.Context, address string, inspect func(context.Context, *session) error) error {
	if err := c.getStopReason(ctx); err != nil {
		return err
	}
	candidates := []server{{address: address}}
	if address == "" {
		candidates = c.servers.listCandidates(service.RoleVoter)
	} else if err := validateAddress(address); err != nil {
		return err
	}
	return c.inspectFirst(ctx, candidates, inspect)
}

// inspectFirst calls inspect with the first of candidates that can be reached.
func (c *Client) inspectFirst(ctx context.Context, candidates []server, inspect func(context.Context, *session) error) error {
	ctx, cancel := c.applyTimeout(ctx, 0)
	defer cancel()
	// A member that has no list of tokens refuses with ErrNoQuorum, and another may have one.
	var refusal error
	for len(candidates) > 0 {
		current, err := c.servers.connectToFirst(ctx, candidates, c.servers.dialServer)
		if err != nil {
			return cmp.Or(refusal, err)
		}
		err = inspect(ctx, current)
		current.close()
		if !errors.Is(err, ErrNoQuorum) {
			return err
		}
		refusal, candidates = err, slices.DeleteFunc(candidates, func(candidate server) bool { return candidate.address == current.address })
	}
	return refusal
}
