package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/service"
)

// MoveVoter gives the named voter's slot to a new process at address, whose next port serves HTTP. With keepsDisk the voter is
// terminated first, and the new process gets its data directory. Otherwise that starts empty, and the voter runs until it is replaced.
// It returns once the new process is ready, which then has the name in this cluster.
func (c *Cluster) MoveVoter(ctx context.Context, name string, address netip.AddrPort, keepsDisk bool) error {
	previous := c.getProcess(name)
	if keepsDisk {
		if err := c.Terminate(name); err != nil {
			return err
		}
	}
	successor, err := startProcess(previous.member.PlanMove(address, keepsDisk), c.reportExit)
	if err != nil {
		return err
	}
	voters := c.ListMembers().FilterByRole(service.RoleVoter)
	command := exec.CommandContext(ctx, c.config.Executable, "voters", "assign", name, "--address", address.String(), "--timeout", "1m",
		"--servers", strings.Join(voters.ListAddresses(), ","), "--credentials", previous.member.ClientCredentials)
	command.Env = append(FilterEnvironment(os.Environ()), "GORACE=atexit_sleep_ms=0")
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("`quorlog voters assign %s`: %w: %s", name, err, output)
	}
	// Also after an error, Stop must find the new process.
	err = errors.Join(err, c.Terminate(name))
	c.mutex.Lock()
	c.processes[name] = successor
	c.mutex.Unlock()
	return errors.Join(err, c.writeManifest())
}

// PlanMove returns the member at address, with a new runtime directory.
func (m Member) PlanMove(address netip.AddrPort, keepsDisk bool) Member {
	moved, suffix := m, fmt.Sprint("-", address.Port())
	scheme, httpAddress, _ := strings.Cut(m.HTTPURL, "//")
	moved.Address, moved.HTTPURL = address.String(), scheme+"//"+getHTTPAddress(address).String()
	moved.RuntimeDirectory += suffix
	if !keepsDisk {
		moved.DataDirectory += suffix
	}
	replacements := map[string]string{
		m.Address: moved.Address, httpAddress: getHTTPAddress(address).String(),
		m.DataDirectory: moved.DataDirectory, m.RuntimeDirectory: moved.RuntimeDirectory,
	}
	moved.Command = slices.Clone(m.Command)
	for index, argument := range m.Command {
		if replacement, exists := replacements[argument]; exists {
			moved.Command[index] = replacement
		}
	}
	// The other entries of --voters may be outdated, as an operator's are.
	if index := slices.Index(moved.Command, "--voters"); index >= 0 {
		moved.Command[index+1] = strings.Replace(moved.Command[index+1], m.Name+"="+m.Address, m.Name+"="+moved.Address, 1)
	}
	return moved
}
