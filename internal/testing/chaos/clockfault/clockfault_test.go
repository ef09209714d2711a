package clockfault

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

const childVariable = "CLOCKFAULT_CHILD"

// The child answers each input line with its wall clock, and its monotonic time since the start.
func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	for start, lines := time.Now(), bufio.NewScanner(os.Stdin); lines.Scan(); {
		fmt.Println(time.Now().UnixNano(), int64(time.Since(start)))
	}
}

func TestOffsetMovesOnlyTheWallClock(t *testing.T) {
	if !IsSupported {
		t.Skip("clock steps need amd64")
	}
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env = append(os.Environ(), childVariable+"=1")
	input, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	start := time.Now()
	if err := errors.Join(inputErr, outputErr, child.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() }) // The end of the context kills it.
	answers := bufio.NewReader(output)
	checkClocks := func(offset time.Duration) {
		var wallNanoseconds int64
		var elapsed time.Duration
		before := time.Now()
		fmt.Fprintln(input)
		if _, err := fmt.Fscanln(answers, &wallNanoseconds, &elapsed); err != nil {
			t.Fatal(err)
		}
		if corrected := time.Unix(0, wallNanoseconds).Add(-offset); corrected.Before(before) || corrected.After(time.Now()) || elapsed < 0 || elapsed > time.Since(start) {
			t.Errorf("with offset %v, the wall clock is %v and the monotonic time %v", offset, time.Unix(0, wallNanoseconds), elapsed)
		}
	}
	checkClocks(0)
	for _, offset := range []time.Duration{8760 * time.Hour, -time.Hour, 0} {
		for err := ErrThreadAtEntry; errors.Is(err, ErrThreadAtEntry); {
			// wait4 reports a stop once all threads have stopped.
			stopErr := child.Process.Signal(syscall.SIGSTOP)
			_, waitErr := syscall.Wait4(child.Process.Pid, nil, syscall.WUNTRACED, nil)
			err = errors.Join(stopErr, waitErr, SetOffset(child.Process.Pid, offset), child.Process.Signal(syscall.SIGCONT))
			if err != nil && !errors.Is(err, ErrThreadAtEntry) {
				t.Fatal(err)
			}
		}
		checkClocks(offset)
	}
}
