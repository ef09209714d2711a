package chaos

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/service"
)

// The highest resident memory that any member of a role has had.
const (
	figureGatewayMemory = "gateway_peak_mib"
	figureVoterMemory   = "voter_peak_mib"
)

func measurePeakMemory(r *run) error {
	for role, name := range map[service.Role]string{service.RoleGateway: figureGatewayMemory, service.RoleVoter: figureVoterMemory} {
		for _, member := range r.cluster.ListMembers().FilterByRole(role) {
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", member.PID))
			if err != nil {
				return err
			}
			var kibibytes int
			_, field, _ := strings.Cut(string(status), "VmHWM:")
			if _, err := fmt.Sscan(field, &kibibytes); err != nil {
				return fmt.Errorf("read the peak memory of %s: %w", member.Name, err)
			}
			r.result.Figures[name] = max(r.result.Figures[name], Figure(kibibytes>>10))
		}
	}
	return nil
}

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
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name()) // Every name is a number.
		if err := unix.SchedSetaffinity(threadID, set); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return err
}
