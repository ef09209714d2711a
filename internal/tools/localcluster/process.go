package localcluster

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

// process is one run of a member.
type process struct {
	member  Member
	command *exec.Cmd
	// logOffset is where this run's output starts in the member's log file.
	logOffset int64
	// exited is closed once the process has been reaped.
	exited chan struct{}
}

// FilterEnvironment returns environment without the QUORLOG_ variables. QUORLOG_VOTERS=3, for
// example, is a count to `quorlog dev` and would be a malformed list to `quorlog serve`.
func FilterEnvironment(environment []string) []string {
	return slices.DeleteFunc(slices.Clone(environment), func(variable string) bool { return strings.HasPrefix(variable, "QUORLOG_") })
}

// startProcess runs member.Command, and calls onExit after the process has exited.
func startProcess(member Member, onExit func(*process)) (*process, error) {
	for _, directory := range []string{member.DataDirectory, member.RuntimeDirectory, filepath.Dir(member.LogFile)} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
	}
	logFile, err := os.OpenFile(member.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	logOffset, err := logFile.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	command := exec.Command(member.Command[0], member.Command[1:]...)
	command.Env = append(FilterEnvironment(os.Environ()), member.environment...)
	command.Stdout, command.Stderr = logFile, logFile
	// A separate process group keeps the terminal's SIGINT from bypassing the order of Stop.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}

	started := &process{member: member, command: command, logOffset: logOffset, exited: make(chan struct{})}
	startResult := make(chan error)
	go func() {
		// Pdeathsig fires when the thread that forked exits, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := command.Start(); err != nil {
			startResult <- err
			return
		}
		started.member.PID = command.Process.Pid
		startResult <- nil
		_ = command.Wait() // ProcessState has the result.
		close(started.exited)
		onExit(started)
	}()
	if err := <-startResult; err != nil {
		return nil, fmt.Errorf("start %s: %w", member.Name, err)
	}
	return started, nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// ExitError reports that a member's process has exited.
type ExitError struct {
	Member Member
	State  *os.ProcessState
	// LogTail is the end of what the process logged.
	LogTail string
}

func (e *ExitError) Error() string {
	return fmt.Sprintf("%s exited (%s); %s ends with:\n%s", e.Member.Name, e.State, e.Member.LogFile, e.LogTail)
}

// describeExit requires that the process has exited.
func (p *process) describeExit() *ExitError {
	return &ExitError{Member: p.member, State: p.command.ProcessState, LogTail: p.readLogTail()}
}

func (p *process) readLogTail() string {
	file, err := os.Open(p.member.LogFile)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err.Error()
	}
	tail := make([]byte, maxQuotedLogBytes)
	byteCount, _ := file.ReadAt(tail, max(p.logOffset, size-maxQuotedLogBytes)) // A short read is the usual case.
	return strings.TrimSpace(string(tail[:byteCount]))
}
