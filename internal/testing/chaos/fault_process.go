package chaos

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/chaos/fsyncfault"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// Healing restarts a member that one of these faults has stopped.
var (
	kill      = fault{name: "kill", start: callCluster((*localcluster.Cluster).Kill), stop: startStoppedMembers, isDisabling: true, endsProcess: true}
	terminate = fault{name: "SIGTERM", start: callCluster((*localcluster.Cluster).Terminate), stop: startStoppedMembers, isDisabling: true, endsProcess: true}
	reboot    = newCrashFault("reboot", func(_ *run, member localcluster.Member) error {
		return localcluster.EmptyDirectory(member.RuntimeDirectory)
	})

	pause = fault{
		name:        "pause",
		start:       composeActions(callCluster((*localcluster.Cluster).Pause), applyToEach(stopVoterThreads)),
		stop:        callCluster((*localcluster.Cluster).Resume),
		isDisabling: true,
		// A system call that has begun still completes.
		onsetDelay: 200 * time.Millisecond,
	}
	// halt is kill for disconnected members. It frees their memory only on healing, because that takes CPU time from the survivors.
	halt = fault{name: "halt", start: pause.start, stop: callCluster((*localcluster.Cluster).Restart), isDisabling: true, endsProcess: true, onsetDelay: pause.onsetDelay}

	stallFsync = fault{name: "stall fsync", start: setFsyncMode(fsyncfault.Stall), stop: setFsyncMode(fsyncfault.Pass), isDisabling: true}
	// failFsync permits the member to exit. Healing restarts it in any case, as an operator would.
	failFsync = fault{
		name:        "fail fsync",
		start:       composeActions(permitExits, setFsyncMode(fsyncfault.Fail)),
		stop:        composeActions(kill.start, setFsyncMode(fsyncfault.Pass), startStoppedMembers),
		isDisabling: true,
		endsProcess: true,
	}
)

// stopVoterThreads sends SIGSTOP to each thread of a voter. They would otherwise run on, and could commit in an outage,
// until the machine schedules the one thread that gets the signal of the process.
func stopVoterThreads(_ *run, member localcluster.Member) error {
	if member.Role == service.RoleVoter {
		threads, _ := procfs.AllThreads(member.PID) // A process or a thread that has exited needs no signal.
		for _, thread := range threads {
			_ = unix.Tgkill(member.PID, thread.PID, unix.SIGSTOP)
		}
	}
	return nil
}

// newCrashFault returns a fault that kills members, and then calls damage on each.
func newCrashFault(name string, damage func(*run, localcluster.Member) error) fault {
	return fault{name: name, start: composeActions(kill.start, applyToEach(damage)), stop: startStoppedMembers, isDisabling: true, endsProcess: true}
}

func callCluster(method func(*localcluster.Cluster, ...string) error) memberAction {
	return func(r *run, names []string) error { return method(r.cluster, names...) }
}

func composeActions(actions ...memberAction) memberAction {
	return func(r *run, names []string) error {
		for _, action := range actions {
			if err := action(r, names); err != nil {
				return err
			}
		}
		return nil
	}
}

func applyToEach(action func(*run, localcluster.Member) error) memberAction {
	return func(r *run, names []string) error {
		for _, name := range names {
			if err := action(r, r.cluster.GetMember(name)); err != nil {
				return err
			}
		}
		return nil
	}
}

func startStoppedMembers(r *run, names []string) error {
	return r.cluster.Restart(filterNames(names, func(name string) bool { return !r.cluster.IsRunning(name) })...)
}

// permitExits lets the members' current processes exit without failing the run. A panic still fails it.
var permitExits = applyToEach(func(r *run, member localcluster.Member) error {
	r.permittedExitPIDs.Store(member.PID, true)
	return nil
})

func setFsyncMode(mode fsyncfault.Mode) memberAction {
	return applyToEach(func(r *run, member localcluster.Member) error {
		if !r.scenario.interceptsFsync() {
			return fmt.Errorf("the scenario %s injects an fsync fault, and lacks hasFsyncFaults", r.scenario.Name)
		}
		r.disks[member.Name].injector.SetMode(mode)
		return nil
	})
}
