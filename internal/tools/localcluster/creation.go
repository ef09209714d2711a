package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

const clusterIDFlag = "--cluster-id"

// CreateCluster runs `quorlog cluster create`, which new and restored voters wait for. Voters that have a cluster keep it.
// Followers and gateways get the cluster's ID when they next start.
func (c *Cluster) CreateCluster(ctx context.Context, flags ...string) error {
	return c.runFormation(ctx, "create", flags)
}

func (c *Cluster) runFormation(ctx context.Context, action string, flags []string) error {
	voters := slices.DeleteFunc(c.ListMembers().FilterByRole(service.RoleVoter), func(voter Member) bool { return c.isSignaled(c.getProcess(voter.Name)) })
	if err := c.waitUntilAll(ctx, voters.ListNames(), checkListening); err != nil {
		return err
	}
	arguments := slices.Concat([]string{"cluster", action, "--servers", strings.Join(voters.ListAddresses(), ","), "--credentials", voters[0].ClientCredentials}, flags)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// The command's own timeout comes first, so that it reports what the voters wait for.
		arguments = append(arguments, "--timeout", (time.Until(deadline) * 9 / 10).String())
	}
	return c.runUntilExit(ctx, voters.ListNames(), func(ctx context.Context) error {
		var message strings.Builder
		command := exec.CommandContext(ctx, c.config.Executable, arguments...)
		command.Env, command.Stderr = append(FilterEnvironment(os.Environ()), "GORACE=atexit_sleep_ms=0"), &message
		output, err := command.Output()
		if err != nil {
			return fmt.Errorf("`quorlog cluster %s`: %w: %s", action, cmp.Or(context.Cause(ctx), err), strings.TrimSpace(message.String()))
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.clusterID = strings.TrimSpace(string(output))
		return nil
	})
}

// GetClusterID returns the ID with which followers and gateways start.
func (c *Cluster) GetClusterID() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clusterID
}

// pinMemberLocked gives a follower or gateway the current cluster ID. Voters get none, so that their commands also serve a restore.
func (c *Cluster) pinMemberLocked(member Member) Member {
	switch index := slices.Index(member.Command, clusterIDFlag); {
	case c.config.HasReleasedMembers:
		if member.environment = []string{"QUORLOG_DRAIN_TIMEOUT=" + c.config.DrainTimeout.String()}; member.Role != service.RoleVoter {
			member.environment = append(member.environment, "QUORLOG_CLUSTER_ID="+c.clusterID)
		}
	case member.Role == service.RoleVoter:
	case index < 0:
		member.Command = slices.Concat(member.Command, []string{clusterIDFlag, c.clusterID})
	default:
		member.Command = slices.Replace(slices.Clone(member.Command), index+1, index+2, c.clusterID)
	}
	return member
}
