package localcluster

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"
)

// sendSignal ignores members that have exited.
func (c *Cluster) sendSignal(signal syscall.Signal, names []string) (err error) {
	for _, name := range names {
		target := c.getProcess(name)
		if signal == syscall.SIGKILL || signal == syscall.SIGTERM {
			c.mutex.Lock()
			c.signaled[target] = true
			c.mutex.Unlock()
		}
		if signalErr := target.command.Process.Signal(signal); signalErr != nil && !errors.Is(signalErr, os.ErrProcessDone) {
			err = errors.Join(err, fmt.Errorf("signal %s: %w", name, signalErr))
		}
	}
	return err
}

// Kill sends SIGKILL to the members, and waits until they have exited.
func (c *Cluster) Kill(names ...string) error {
	if err := c.sendSignal(syscall.SIGKILL, names); err != nil {
		return err
	}
	for _, name := range names {
		<-c.getProcess(name).exited
	}
	return nil
}

// Terminate sends SIGTERM to the members, also to paused ones, and waits until they have exited.
// It kills a member that does not exit within terminationTimeout after its drain, and reports that as an error.
func (c *Cluster) Terminate(names ...string) error {
	err := errors.Join(c.sendSignal(syscall.SIGTERM, names), c.Resume(names...))
	timeout := c.config.DrainTimeout + terminationTimeout
	deadline := time.Now().Add(timeout)
	for _, name := range names {
		select {
		case <-c.getProcess(name).exited:
		case <-time.After(time.Until(deadline)):
		}
		if c.IsRunning(name) {
			err = errors.Join(err, fmt.Errorf("%s was killed because it did not exit within %s of SIGTERM", name, timeout), c.Kill(name))
		}
	}
	return err
}

// Pause sends SIGSTOP to the members.
func (c *Cluster) Pause(names ...string) error { return c.sendSignal(syscall.SIGSTOP, names) }

// Resume sends SIGCONT to the members.
func (c *Cluster) Resume(names ...string) error { return c.sendSignal(syscall.SIGCONT, names) }

// Restart kills those of the members that are running, starts them all and updates the
// manifest. It does not wait until they are ready.
func (c *Cluster) Restart(names ...string) error {
	return c.restartAfter(names, func(*Member) error { return nil })
}

// RestartWithFlags is Restart with further flags of `serve`, which later restarts keep.
func (c *Cluster) RestartWithFlags(flags []string, names ...string) error {
	return c.restartAfter(names, func(member *Member) error {
		member.Command = slices.Concat(member.Command, flags)
		return nil
	})
}

// Wipe imitates lost disks: it is Restart with emptied data directories.
func (c *Cluster) Wipe(names ...string) error {
	return c.restartAfter(names, func(member *Member) error { return EmptyDirectory(member.DataDirectory) })
}

// Reboot imitates rebooted hosts: it is Restart with emptied runtime directories.
func (c *Cluster) Reboot(names ...string) error {
	return c.restartAfter(names, func(member *Member) error { return EmptyDirectory(member.RuntimeDirectory) })
}

func (c *Cluster) restartAfter(names []string, prepare func(*Member) error) error {
	if err := c.Kill(names...); err != nil {
		return err
	}
	members := make(Members, len(names))
	for index, name := range names {
		members[index] = c.GetMember(name)
		if err := prepare(&members[index]); err != nil {
			return err
		}
	}
	if err := c.startMembers(members); err != nil {
		return err
	}
	return c.writeManifest()
}
