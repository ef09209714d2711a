package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/service"
)

func checkListening(ctx context.Context, member Member) error {
	_, err := member.SendRequest(ctx, http.MethodGet, "/healthz", nil)
	return err
}

func checkReady(ctx context.Context, member Member, aliveMembers Members) error {
	status, err := member.FetchStatus(ctx)
	if err != nil {
		return err
	}
	if !status.IsReady || !status.HasQuorum || status.Leader == nil {
		return fmt.Errorf("state=%s ready=%t has_quorum=%t waiting_for=%v warnings=%q",
			status.State, status.IsReady, status.HasQuorum, status.WaitingFor, status.Warnings)
	}
	view, err := member.FetchMembers(ctx)
	if err != nil {
		return err
	}
	peers := make(map[string]service.Member, len(view))
	for _, peer := range view {
		peers[peer.Name] = peer
	}
	for _, expected := range aliveMembers {
		if peer := peers[expected.Name]; peer.State != service.Alive {
			return fmt.Errorf("it does not list %s as alive", expected.Name)
		} else if expected.Zone != "" && peer.Zone != expected.Zone {
			return fmt.Errorf("it does not list %s in %s", expected.Name, expected.Zone)
		}
	}
	return nil
}

// WaitUntilReady waits until every member is ready, knows a leader with a quorum and lists all
// the others as alive. It ignores members that are down after Kill or Terminate. If another
// member exits, it returns an *ExitError.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	members := slices.DeleteFunc(slices.Clone(c.ListMembers()), func(member Member) bool { return c.isSignaled(c.getProcess(member.Name)) })
	return c.waitUntilAll(ctx, members.ListNames(), func(ctx context.Context, member Member) error { return checkReady(ctx, member, members) })
}

// waitUntilAll polls each named member until check has succeeded on it once.
func (c *Cluster) waitUntilAll(ctx context.Context, names []string, check func(context.Context, Member) error) error {
	return c.runUntilExit(ctx, names, func(ctx context.Context) error {
		var group errgroup.Group
		group.SetLimit(maxConcurrentPolls)
		for _, name := range names {
			group.Go(func() error {
				if err := pollUntilSuccess(ctx, func() error { return check(ctx, c.GetMember(name)) }); err != nil {
					return fmt.Errorf("%s is not ready: %w", name, err)
				}
				return nil
			})
		}
		return group.Wait()
	})
}

// runUntilExit returns the result of run, unless one of the named members exits first. It then cancels run, and returns an *ExitError.
func (c *Cluster) runUntilExit(ctx context.Context, names []string, run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, name := range names {
		watched := c.getProcess(name)
		go func() {
			select {
			case <-watched.exited:
				cancel(watched.describeExit())
			case <-ctx.Done():
			}
		}()
	}
	err := run(ctx)
	if exit, hasExited := errors.AsType[*ExitError](context.Cause(ctx)); hasExited {
		return exit
	}
	return err
}

// pollUntilSuccess returns nil once check does. If ctx ends first, it returns the last error
// of check that the end of ctx did not cause.
func pollUntilSuccess(ctx context.Context, check func() error) error {
	var lastErr error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastErr)
		case <-time.After(pollInterval):
		}
	}
}

// WaitForLeader returns the status of the first voter to report that it leads with a quorum.
// Paused voters do not delay it.
func (c *Cluster) WaitForLeader(ctx context.Context) (service.Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	voters := c.ListMembers().FilterByRole(service.RoleVoter)
	leaders := make(chan service.Status, len(voters))
	for _, voter := range voters {
		go func() {
			_ = pollUntilSuccess(ctx, func() error { // The select below reports the end of ctx.
				status, err := voter.FetchStatus(ctx)
				if err != nil || status.State != service.StateLeader || !status.HasQuorum {
					return errors.New("not the leader")
				}
				leaders <- status
				return nil
			})
		}()
	}
	select {
	case status := <-leaders:
		return status, nil
	case <-ctx.Done():
		return service.Status{}, fmt.Errorf("no voter leads with a quorum: %w", context.Cause(ctx))
	}
}
