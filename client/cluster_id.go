package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// GetClusterID returns the ID of the cluster that the client is pinned to. Store it beside any
// offset that outlives the process, and pass it as [Config.ClusterID].
func (c *Client) GetClusterID(ctx context.Context) (string, error) {
	ctx, cancel := c.applyTimeout(ctx, 0)
	defer cancel()
	connect := func() error { return c.attemptQuery(ctx, c.view.verifyHistory, func(*session) error { return nil }) }
	if err := c.runAttempts(ctx, c.queryRetries, connect); err != nil {
		return "", err
	}
	return c.servers.identity.ClusterID().String(), nil
}

func (c *Client) pinCluster(clusterID string) error {
	if clusterID == "" {
		return nil
	}
	parsed, err := event.ParseClusterID(clusterID)
	if err != nil {
		return fmt.Errorf("the cluster ID is invalid: %w", err)
	}
	return c.servers.identity.AdoptClusterID(parsed)
}

// checkPosition refuses a nextOffset that may have been stored before a restore. That this cluster has
// returned the same number to the client is no evidence, because another reader may share the client.
func (c *Client) checkPosition(ctx context.Context, current *session, nextOffset Offset) error {
	if c.trustsOffsets {
		return nil
	}
	guard := service.HistoryGuard{GetClusterID: c.servers.identity.ClusterID}
	return confirmRefusal(ctx, current, guard.CheckPosition(nextOffset, event.ClusterID{}, "Config.ClusterID"))
}

// confirmRefusal returns the error of a service.HistoryGuard, unless the server admits clients without a cluster ID.
func confirmRefusal(ctx context.Context, current *session, guardError error) error {
	refusal, isRefused := errors.AsType[*problem.Error](guardError)
	if !isRefused {
		return nil
	}
	var status Status
	if err := current.fetchDocument(ctx, clientproto.KindStatus, &status); err != nil || status.AllowsUnpinnedReads {
		return err
	}
	return fmt.Errorf("%w: %s, or set Config.AllowUnpinnedReads if the program stores no offset or version outside the cluster", ErrHistoryMismatch, refusal.Detail)
}

// encodeConditions guards a cursor move like the save of a cursor. It asks a server only until the cluster is known, or if that was restored.
func (c *Client) encodeConditions(ctx context.Context, conditions *Conditions) (event.EncodedConditions, error) {
	encoded, err := event.Conditions(*conditions).Encode()
	if err != nil || conditions.Cursor.Name == "" || c.trustsOffsets {
		return encoded, err
	}
	guard := service.HistoryGuard{GetClusterID: c.servers.identity.ClusterID}
	if !guard.FindClusterID().IsZero() && guard.CheckPosition(conditions.Cursor.To, event.ClusterID{}, "") == nil {
		return encoded, nil
	}
	ctx, cancel := c.applyTimeout(ctx, 0)
	defer cancel()
	return encoded, c.runLeaderQuery(ctx, func(current *session) error { return c.checkPosition(ctx, current, conditions.Cursor.To) })
}

// checkExpectedVersions refuses a version that may have been read before a restore, unless requestID is stored.
// It asks a server only until the cluster is known, or if that was restored.
func (c *Client) checkExpectedVersions(ctx context.Context, requestID string, events []Event) error {
	if c.trustsOffsets || !slices.ContainsFunc(events, func(current Event) bool { return current.Version > 1 }) {
		return nil
	}
	guard := service.HistoryGuard{GetClusterID: c.servers.identity.ClusterID}
	if !guard.MayRefuseVersions() {
		return nil
	}
	ctx, cancel := c.applyTimeout(ctx, 0)
	defer cancel()
	return c.runLeaderQuery(ctx, func(current *session) error {
		refusal := confirmRefusal(ctx, current, guard.CheckVersion(event.FindExpectedVersion(convertEvents(events)), "Config.ClusterID"))
		if !errors.Is(refusal, ErrHistoryMismatch) {
			return refusal
		}
		if _, err := current.roundTrip(ctx, clientproto.Request{Kind: clientproto.KindFind, RequestID: requestID}); !errors.Is(err, ErrNotFound) {
			return err
		}
		return refusal
	})
}
