package member

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/security/credentials"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
)

func loadIdentity(config Config) (identity *transport.Identity, err error) {
	identity = &transport.Identity{Name: config.Name}
	if config.CredentialsDirectory == "" {
		return identity, nil
	}
	if config.Retained.credentials == nil {
		if config.Retained.credentials, err = credentials.LoadMember(config.CredentialsDirectory, config.Role, config.Name); err != nil {
			return nil, fmt.Errorf("--credentials: %w; use a current copy of the directory members/%s from `quorlog init`", err, config.Name)
		}
	}
	identity.Member = config.Retained.credentials
	identity.Authenticator = auth.NewAuthenticator(identity.Member.ListTokenKeys())
	identity.Authenticator.SetRefusalObserver(func(refusal auth.Refusal) {
		config.Logger.Warn("refusing a client's token", "reason", refusal.Reason, "name", refusal.Claims.Name, "id", refusal.Claims.ID)
	})
	return identity, nil
}

// wrapListener adds TLS to the listener of an API, if this member has credentials.
func (h *Host) wrapListener(listener net.Listener) net.Listener {
	if h.Identity.Member == nil {
		return listener
	}
	return transport.NewTLSListener(listener, h.Identity.Member)
}

// maintainCredentials follows revocations and reload requests until ctx ends.
func (h *Host) maintainCredentials(ctx context.Context, role Role) {
	if h.Identity.Member == nil {
		return
	}
	tokens := &tokenstore.Subscriber{
		Dialer: h.Dialer, ListVoters: func() []service.Endpoint { return h.listDialedEndpoints(service.RoleVoter) },
		CountVoters: func() int { return len(h.Uplink.ListAssignments()) },
		ListChanges: h.State.ListChanges, IsWithoutQuorum: h.Uplink.IsRefusing, Logger: h.Config.Logger,
		GetEndOffset: func() event.Offset { return max(role.GetStatus().EndOffset, h.Uplink.GetEndOffset()) },
	}
	defer StartComponent(tokens.Run)()
	for notify.Wait(ctx, h.Config.ReloadSignals) {
		h.reloadCredentials(ctx)
	}
}

func (h *Host) reloadCredentials(ctx context.Context) {
	if err := h.Identity.Member.Reload(); err != nil {
		h.Config.Logger.Error("cannot reload the credentials; the previous ones stay in use", "error", err)
		return
	}
	h.Identity.Authenticator.SetKeys(h.Identity.Member.ListTokenKeys())
	h.Membership.RenewSignature()
	h.Identity.CloseUntrusted()
	loaded := h.Identity.Member.GetStatus()
	h.Config.Logger.Info("reloaded the credentials", "certificate_id", loaded.CertificateID, "ca_ids", loaded.CAIDs,
		"gossip_key_ids", loaded.GossipKeyIDs, "token_key_ids", loaded.TokenKeyIDs)
	h.presentCertificate(ctx)
}

// presentCertificate completes a handshake with each voter. Open connections keep the old certificate, and
// the leader would keep warning of its expiry.
func (h *Host) presentCertificate(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	var dials sync.WaitGroup
	defer dials.Wait()
	for _, voter := range h.listDialedEndpoints(service.RoleVoter) {
		dials.Go(func() {
			if conn, err := h.Dialer.Dial(ctx, voter.Address, transport.ChannelMembership); err == nil {
				conn.Abort()
			}
		})
	}
}

func (h *Host) addSecurityStatus(status service.Status) service.Status {
	identity, now := h.Identity, time.Now()
	if identity.Member == nil {
		return status
	}
	status.Credentials = identity.Member.GetStatus()
	status.Credentials.RevokedTokenCount = identity.Authenticator.CountRevocations()
	status.IsReady = status.IsReady && identity.Authenticator.HasConfirmedRevocations()
	status.Warnings = append(status.Warnings, identity.Member.ListWarnings(now)...)
	status.Warnings = append(status.Warnings, identity.Authenticator.ListWarnings(now)...)
	if status.State != service.StateLeader {
		return status
	}
	// `quorlog status` asks only voters, so the leader warns for the members that connect to it.
	if names := identity.ListPeersExpiringBefore(now.Add(credentials.ExpiryWarningPeriod)); len(names) > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the certificates of %d other members, such as %q, expire within %.0f days; replace them with `quorlog credentials renew`",
			len(names), names[:min(len(names), maxListedPeers)], credentials.ExpiryWarningPeriod.Hours()/24))
	}
	return status
}
