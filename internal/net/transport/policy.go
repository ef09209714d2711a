package transport

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// RoleClient is the role of a peer that has a token instead of a certificate.
const RoleClient service.Role = "client"

// channelPolicy lists the roles that may be at each end of a channel.
type channelPolicy struct {
	dialers, servers []service.Role
}

var (
	voterRoles   = []service.Role{service.RoleVoter}
	gatewayRoles = []service.Role{service.RoleGateway}
	storingRoles = []service.Role{service.RoleVoter, service.RoleFollower}
	memberRoles  = service.Roles
	allRoles     = append(slices.Clone(memberRoles), RoleClient)
)

// channelPolicies applies to connections with TLS, and both ends enforce it. Every other
// channel, such as Raft's and the leader probe's, connects only voters.
var channelPolicies = map[Channel]channelPolicy{
	ChannelClient:     {dialers: allRoles, servers: memberRoles},
	ChannelTokens:     {dialers: allRoles, servers: voterRoles},
	ChannelUplink:     {dialers: memberRoles, servers: voterRoles},
	ChannelFeed:       {dialers: memberRoles, servers: storingRoles},
	ChannelStripe:     {dialers: memberRoles, servers: storingRoles},
	ChannelFetch:      {dialers: memberRoles, servers: storingRoles},
	ChannelKeyIndex:   {dialers: memberRoles, servers: storingRoles},
	ChannelRelay:      {dialers: gatewayRoles, servers: gatewayRoles},
	ChannelMembership: {dialers: memberRoles, servers: memberRoles},
}

func checkRoles(channel Channel, dialer, server service.Role) error {
	policy, exists := channelPolicies[channel]
	if !exists {
		policy = channelPolicy{dialers: voterRoles, servers: voterRoles}
	}
	if !slices.Contains(policy.dialers, dialer) || !slices.Contains(policy.servers, server) {
		return problem.Errorf(problem.Forbidden, "channel %d does not connect a %s to a %s", channel, dialer, server)
	}
	return nil
}

// identifyPeer sets the peer's role from its verified certificate, which must have the name that it stated.
func (c *Conn) identifyPeer() error {
	if len(c.peerCertificates) == 0 {
		c.peer.Name, c.peer.Role = "", RoleClient
		return nil
	}
	subject, err := credentials.ReadSubject(c.peerCertificates[0])
	if err == nil && subject.Name != c.peer.Name {
		return problem.Errorf(problem.Forbidden, "the peer states the name %.64q, and its certificate has %q", c.peer.Name, subject.Name)
	}
	c.peer.Role = subject.Role
	return err
}
