package client

import (
	"context"
	"fmt"

	"github.com/quorlog/quorlog/internal/event"
)

// GetClusterID returns the ID of the cluster that the client is pinned to. Store it beside any
// offset that outlives the process, and pass it as [Config.ClusterID].
func (c *Client) GetClusterID(ctx context.Context) (string, error) {
	ctx, cancel := c.applyTimeout(ctx, 0)
	defer cancel()
	if err := c.runQuery(ctx, func(*session) error { return nil }); err != nil {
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
