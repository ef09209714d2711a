package chaos

import (
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// restrictCPUs confines members to one CPU for each 300 of them, and moves the other members off those CPUs.
func restrictCPUs(members selector) step {
	const membersPerCPU = 300
	return func(r *run) error {
		names := members(r)
		if len(names) == 0 {
			return errors.New("the cluster has no member to overload; raise --gateways")
		}
		var confined unix.CPUSet
		if err := unix.SchedGetaffinity(r.cluster.GetMember(names[0]).PID, &confined); err != nil {
			return err
		}
		for cpu := 0; confined.Count() > 1+(len(names)-1)/membersPerCPU; cpu++ {
			confined.Clear(cpu)
		}
		for _, member := range r.cluster.ListMembers() {
			allowed := confined
			if !slices.Contains(names, member.Name) {
				if err := unix.SchedGetaffinity(member.PID, &allowed); err != nil {
					return err
				}
				for i := range allowed {
					allowed[i] &^= confined[i]
				}
			}
			if err := setProcessAffinity(member.PID, &allowed); err != nil {
				return fmt.Errorf("set the CPUs of %s: %w", member.Name, err)
			}
		}
		return nil
	}
}

func setProcessAffinity(pid int, set *unix.CPUSet) error {
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if err := unix.SchedSetaffinity(thread.PID, set); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return err
}
