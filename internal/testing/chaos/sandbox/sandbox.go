// Package sandbox re-executes the program in new network and mount namespaces, so that its
// firewall rules, queueing disciplines and mounts affect nothing else and vanish with it.
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// processName is the os.Args[0] of the process in the namespaces.
const processName = "quorlog-chaos-sandbox"

// IsInside reports whether RunSelf started this process.
func IsInside() bool { return os.Args[0] == processName }

// RunSelf runs this program again, with the same arguments, in new namespaces, and returns its
// exit code. The end of ctx sends it SIGTERM.
func RunSelf(ctx context.Context) (exitCode int, err error) {
	executable, err := os.Executable()
	if err != nil {
		return 0, err
	}
	command := exec.CommandContext(ctx, executable, os.Args[1:]...)
	command.Args[0] = processName
	// An ordinary user's PATH lacks the directories of nft and tc.
	command.Env = append(os.Environ(), "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	// With CLONE_NEWNS in Unshareflags, os/exec also stops mounts from propagating to the host.
	attributes := &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Unshareflags: unix.CLONE_NEWNS, Pdeathsig: syscall.SIGTERM}
	if os.Geteuid() != 0 {
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	command.SysProcAttr = attributes
	// Pdeathsig fires when the thread that forked exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return 0, fmt.Errorf("create network and mount namespaces: %w; run as root, or enable unprivileged user namespaces", err)
	}
	_ = command.Wait() // ProcessState has the result.
	return command.ProcessState.ExitCode(), nil
}

// Initialize brings up the loopback interface. It fails if that is already up, because the
// network namespace is then not a new one, and faults could reach other programs.
func Initialize() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	if err := unix.IoctlIfreq(socket, unix.SIOCGIFFLAGS, request); err != nil {
		return os.NewSyscallError("get the flags of lo", err)
	}
	if request.Uint16()&unix.IFF_UP != 0 {
		return errors.New("the loopback interface is already up, so this process is not in a new network namespace")
	}
	request.SetUint16(request.Uint16() | unix.IFF_UP)
	return os.NewSyscallError("bring up lo", unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request))
}
