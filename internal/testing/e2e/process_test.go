package e2e

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// testProcess is a command that runs in the background, at most until the test ends.
type testProcess struct {
	t          testing.TB
	command    *exec.Cmd
	stdin      io.WriteCloser
	outputPath string
	exited     chan struct{}
}

// startProcess runs arguments with only the given environment variables, and one that lets a member stop without a drain.
func startProcess(t testing.TB, arguments []string, environment ...string) *testProcess {
	t.Helper()
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	requireNoError(t, err)
	defer output.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Env = t.TempDir(), append([]string{"QUORLOG_DRAIN_TIMEOUT=0s"}, environment...)
	command.Stdout, command.Stderr = output, output
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	stdin, err := command.StdinPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	process := &testProcess{t: t, command: command, stdin: stdin, outputPath: output.Name(), exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // ProcessState has the result.
		close(process.exited)
	}()
	t.Cleanup(func() {
		_ = command.Process.Kill() // It has usually exited.
		<-process.exited
	})
	return process
}

func (p *testProcess) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *testProcess) readOutput() string {
	output, err := os.ReadFile(p.outputPath)
	requireNoError(p.t, err)
	return string(output)
}

func (p *testProcess) writeInput(text string) {
	_, err := io.WriteString(p.stdin, text)
	requireNoError(p.t, err)
}

func (p *testProcess) sendSignal(signal syscall.Signal) {
	requireNoError(p.t, p.command.Process.Signal(signal))
}

func (p *testProcess) waitForOutput(expected string) {
	p.t.Helper()
	waitUntil(p.t, func() error {
		hasExited, output := p.hasExited(), p.readOutput()
		if strings.Contains(output, expected) {
			return nil
		}
		err := fmt.Errorf("expected %q in the output of %s:\n%s", expected, p.command, output)
		if hasExited {
			p.t.Fatal(err)
		}
		return err
	})
}

func (p *testProcess) waitForExit(expectedCode int, expectedOutput string) {
	p.t.Helper()
	waitUntil(p.t, func() error {
		if !p.hasExited() {
			return errors.New(p.command.String() + " is still running")
		}
		return nil
	})
	if state := p.command.ProcessState; state.ExitCode() != expectedCode {
		p.t.Fatalf("%s ended with %s, expected exit code %d:\n%s", p.command, state, expectedCode, p.readOutput())
	}
	p.waitForOutput(expectedOutput)
}
