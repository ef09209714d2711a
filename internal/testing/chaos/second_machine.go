package chaos

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// secondMachine runs a process with the name of a voter, at another address. Selectors and
// network faults keep naming the first machine.
type secondMachine struct {
	localcluster.Member
	// directory holds the machine's own data and runtime directories.
	directory string
	// isExitFatal fails the run if the process exits by itself. A panic fails it in any case.
	isExitFatal bool
	// kill returns once the process has exited. It is idempotent.
	kill func()
}

// planSecondMachine describes a machine with a new address and empty directories.
func (r *run) planSecondMachine(original localcluster.Member) *secondMachine {
	r.secondMachineCount++
	// localcluster assigns no address in 127.2.0.0/16.
	address := netip.AddrFrom4([4]byte{127, 2, byte(r.secondMachineCount >> 8), byte(r.secondMachineCount)})
	replacer := strings.NewReplacer(netip.MustParseAddrPort(original.Address).Addr().String()+":", address.String()+":")
	machine := &secondMachine{Member: original, directory: filepath.Join(r.directory, address.String())}
	machine.Name, machine.Command = fmt.Sprintf("%s at %s", original.Name, address), nil
	machine.Address, machine.HTTPURL = replacer.Replace(original.Address), replacer.Replace(original.HTTPURL)
	machine.DataDirectory, machine.RuntimeDirectory = filepath.Join(machine.directory, "data"), filepath.Join(machine.directory, "run")
	machine.LogFile = filepath.Join(r.getLogDirectory(), fmt.Sprintf("%s-at-%s.log", original.Name, address))
	for _, argument := range original.Command {
		machine.Command = append(machine.Command, replacer.Replace(argument))
	}
	return machine
}

// startSecondMachine starts machine under the voter's name.
func (r *run) startSecondMachine(name string, machine *secondMachine) error {
	r.logf("start  %s", machine.Name)
	r.secondMachines[name] = machine
	r.updateOutage()
	logFile, err := os.Create(machine.LogFile)
	if err != nil {
		return err
	}
	defer logFile.Close()
	ctx, killProcess := context.WithCancel(context.Background())
	command := exec.CommandContext(ctx, machine.Command[0], append(machine.Command[1:], "--data-dir", machine.DataDirectory, "--runtime-dir", machine.RuntimeDirectory)...)
	command.Env = localcluster.FilterEnvironment(os.Environ())
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	machine.kill = killProcess
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		if _ = command.Wait(); ctx.Err() == nil && machine.isExitFatal {
			r.abort(fmt.Errorf("%s exited (%s)", machine.Name, command.ProcessState))
		}
	}()
	machine.kill = func() {
		killProcess()
		<-exited
	}
	r.addCleanup(func() error {
		machine.kill()
		return nil
	})
	return nil
}

// discardSecondMachines kills the processes, and deletes the machines' own directories.
var discardSecondMachines = applyToEach(func(r *run, original localcluster.Member) error {
	machine := r.secondMachines[original.Name]
	if machine == nil {
		return nil
	}
	machine.kill()
	delete(r.secondMachines, original.Name)
	r.updateOutage()
	return os.RemoveAll(machine.directory)
})
