package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/service"
)

// Cluster owns the members' processes, which die with the calling process. It is safe for
// concurrent use. Its methods panic on a name that is not a member's.
type Cluster struct {
	config          Config
	hasForked       bool
	manifestPath    string
	planned         Members
	unlockDirectory func()
	exits           chan *ExitError

	mutex sync.Mutex
	// processes holds the latest process of each member that has been started.
	processes map[string]*process
	// signaled holds the processes whose exit was requested.
	signaled  map[*process]bool
	isStopped bool
	clusterID string
}

// Start starts a cluster, on existing data if there is any, and writes its manifest once
// WaitUntilReady succeeds. ctx bounds only the start. After an error, no member is running.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	if err := config.prepareArchive(); err != nil {
		return nil, err
	}
	cpus, err := listAllowedCPUs()
	if err != nil {
		return nil, err
	}
	if err := config.checkVoterCPUs(cpus); err != nil {
		return nil, err
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, err
	}
	unlock, err := lockDirectory(ctx, config.Directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{
		config:          config,
		manifestPath:    filepath.Join(config.Directory, ManifestName),
		planned:         planMembers(config, cpus),
		unlockDirectory: unlock,
		exits:           make(chan *ExitError, config.CountMembers()),
		processes:       map[string]*process{},
		signaled:        map[*process]bool{},
	}
	if err := cluster.launchMembers(ctx, config); err != nil {
		return nil, errors.Join(err, cluster.Kill(cluster.ListMembers().ListNames()...), cluster.Stop())
	}
	return cluster, nil
}

func (c *Cluster) launchMembers(ctx context.Context, config Config) error {
	initial := slices.DeleteFunc(slices.Clone(c.planned), func(member Member) bool { return slices.Contains(config.DeferredNames, member.Name) })
	voters := initial.FilterByRole(service.RoleVoter)
	others := initial[len(voters):]
	c.hasForked = needsFork(voters)
	for _, runStep := range []func() error{
		func() error { return os.RemoveAll(c.manifestPath) },
		func() error { return checkVoterCount(config) },
		func() error {
			return retryUntilReleased(ctx, unix.EADDRINUSE, func() error { return checkPorts(config) })
		},
		func() error { return recordVoterCount(config) },
		func() error { return issueCredentials(config, c.planned) },
		func() error { return c.startMembers(voters) },
		func() error {
			if c.hasForked {
				return c.ForkCluster(ctx)
			}
			return c.CreateCluster(ctx, config.CreationFlags...)
		},
		func() error { return c.startMembers(others) },
		func() error { return c.WaitUntilReady(ctx) },
		c.writeManifest,
	} {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}

// StartDeferredMembers starts Config.DeferredNames and updates the manifest. It does not wait
// until they are ready. Before it, only GetMember accepts their names.
func (c *Cluster) StartDeferredMembers() error {
	if err := c.startMembers(slices.DeleteFunc(slices.Clone(c.planned), func(member Member) bool { return c.findProcess(member.Name) != nil })); err != nil {
		return err
	}
	return c.writeManifest()
}

func (c *Cluster) startMembers(members Members) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, member := range members {
		previous := c.processes[member.Name]
		switch {
		case c.isStopped:
			return fmt.Errorf("start %s: the cluster is stopped", member.Name)
		case previous != nil && !previous.hasExited():
			return fmt.Errorf("start %s: it is already running", member.Name)
		}
		started, err := startProcess(c.pinMemberLocked(member), c.reportExit)
		if err != nil {
			return err
		}
		c.processes[member.Name] = started
	}
	return nil
}

func (c *Cluster) reportExit(exited *process) {
	if c.isSignaled(exited) {
		return
	}
	select {
	case c.exits <- exited.describeExit():
	default:
	}
}

func (c *Cluster) isSignaled(target *process) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.signaled[target]
}

// UnexpectedExits delivers the exits that no method of the cluster requested. It buffers as
// many as there are members, and drops further ones.
func (c *Cluster) UnexpectedExits() <-chan *ExitError { return c.exits }

// ManifestPath returns the absolute path of cluster.json.
func (c *Cluster) ManifestPath() string { return c.manifestPath }

func (c *Cluster) writeManifest() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Manifest{Members: c.listMembersLocked()}.write(c.manifestPath)
}

// ListMembers returns the voters, followers and gateways, in that order, each with its latest PID.
func (c *Cluster) ListMembers() Members {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listMembersLocked()
}

func (c *Cluster) listMembersLocked() (members Members) {
	for _, member := range c.planned {
		if latest := c.processes[member.Name]; latest != nil {
			members = append(members, latest.member)
		}
	}
	return members
}

// GetMember returns the named member, with its latest PID.
func (c *Cluster) GetMember(name string) Member {
	if latest := c.findProcess(name); latest != nil {
		return latest.member
	}
	return c.planned[slices.Index(c.planned.ListNames(), name)]
}

// IsRunning reports whether the member has a process, which may be paused.
func (c *Cluster) IsRunning(name string) bool { return !c.getProcess(name).hasExited() }

func (c *Cluster) findProcess(name string) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[name]
}

func (c *Cluster) getProcess(name string) *process {
	latest := c.findProcess(name)
	if latest == nil {
		panic(fmt.Sprintf("localcluster: no member is named %q", name))
	}
	return latest
}

// Stop terminates every member, removes the manifest and unlocks the directory. It is idempotent.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	wasStopped := c.isStopped
	c.isStopped = true
	c.mutex.Unlock()
	if wasStopped {
		return nil
	}
	defer c.unlockDirectory()
	members := c.ListMembers()
	nonVoters := slices.Concat(members.FilterByRole(service.RoleGateway), members.FilterByRole(service.RoleFollower))
	// The voters stop last, so that the gateways can finish their in-flight appends.
	return errors.Join(
		os.RemoveAll(c.manifestPath),
		c.Terminate(nonVoters.ListNames()...),
		c.Terminate(members.FilterByRole(service.RoleVoter).ListNames()...),
	)
}
