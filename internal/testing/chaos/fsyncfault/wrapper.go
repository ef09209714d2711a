package fsyncfault

import (
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// wrapperArgument is os.Args[1] of a command from Injector.WrapCommand. The injector's socket
// name and the wrapped command follow it.
const wrapperArgument = "exec-with-fsync-faults"

// IsWrapper reports whether this process runs a command from Injector.WrapCommand. Its main
// function must then call ExecWrappedCommand.
func IsWrapper() bool { return len(os.Args) > 3 && os.Args[1] == wrapperArgument }

// ExecWrappedCommand installs the seccomp filter, passes its listener to the injector, and
// replaces this process with the wrapped command. It returns only after an error.
func ExecWrappedCommand() error {
	socketName, command := os.Args[2], os.Args[3:]
	// The filter and the parent-death signal belong to the thread that calls exec.
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	listener, err := installFilter()
	if err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	if err := unix.Sendmsg(socket, []byte{0}, unix.UnixRights(listener), &unix.SockaddrUnix{Name: socketName}, 0); err != nil {
		return os.NewSyscallError("sendmsg", err)
	}
	return os.NewSyscallError("exec "+command[0], unix.Exec(command[0], command, os.Environ()))
}

func installFilter() (listener int, err error) {
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, os.NewSyscallError("prctl", err)
	}
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // Load the system call number.
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	// Without SPEC_ALLOW, some kernels slow the process down with speculation mitigations.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, os.NewSyscallError("seccomp", errno)
	}
	return int(descriptor), nil
}
