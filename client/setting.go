package client

import (
	"context"
	"slices"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// Setting is a value that all voters share.
type Setting = struct {
	Name  string `json:"name"`
	Value string `json:"value"`
	// Default is the Value of a new cluster.
	Default     string `json:"default"`
	Description string `json:"description"`
}

// ListSettings returns every setting, sorted by name.
func (c *Client) ListSettings(ctx context.Context) (settings []Setting, err error) {
	err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindListSettings}, &settings)
	return settings, err
}

// SetSetting needs the admin scope, and returns the value in its canonical form. For an unknown name the error is [ErrNotFound].
// It finds a voter through any server, and does not retry. After [ErrOutcomeUnknown], repeat it: the earlier call never overwrites a later one.
func (c *Client) SetSetting(ctx context.Context, name, value string) (stored Setting, err error) {
	err = c.requestFromVoter(ctx, clientproto.Request{Kind: clientproto.KindSetSetting, Setting: &Setting{Name: name, Value: value}}, &stored)
	return stored, err
}

// requestFromVoter sends a write to a voter, which it finds through any server. It does not retry.
func (c *Client) requestFromVoter(ctx context.Context, request clientproto.Request, document any) error {
	members, err := c.ListMembers(ctx, "")
	if err != nil {
		return err
	}
	members = slices.DeleteFunc(members, func(member Member) bool { return member.Role != service.RoleVoter || member.State != service.Alive })
	if len(members) == 0 {
		return problem.Errorf(problem.NoQuorum, "the server lists no voter as alive; run `quorlog status`")
	}
	var voters []server
	for _, member := range members {
		voters = append(voters, server{address: member.Address})
	}
	return c.inspectFirst(ctx, voters, newTicketedRequest(request, document))
}
