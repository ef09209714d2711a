package fsyncfault

import (
	"bufio"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"testing"
	"time"
)

const childArgument = "sync-on-request"

func TestMain(m *testing.M) {
	switch {
	case IsWrapper():
		log.Fatal(ExecWrappedCommand())
	case len(os.Args) == 3 && os.Args[1] == childArgument:
		runChild(os.Args[2])
	default:
		m.Run()
	}
}

// runChild reads counts, syncs directory that many times for each, and prints the last result.
func runChild(directory string) {
	file, err := os.Open(directory)
	if err != nil {
		log.Fatal(err)
	}
	for {
		var count int
		if _, err := fmt.Scanln(&count); err != nil {
			return
		}
		for range count {
			err = file.Sync()
		}
		fmt.Println(errors.Unwrap(err))
	}
}

func startChild(t testing.TB) (injector *Injector, requestSyncs func(count int), results <-chan string) {
	injector, err := NewInjector()
	if err != nil {
		t.Fatal(err)
	}
	arguments := injector.WrapCommand([]string{injector.executable, childArgument, t.TempDir()})
	child := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	child.Stderr = os.Stderr
	input, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, child.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = child.Wait() // The context has killed it.
		injector.Close()
	})
	lines := make(chan string)
	go func() {
		defer close(lines)
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			lines <- scanner.Text()
		}
	}()
	return injector, func(count int) { fmt.Fprintln(input, count) }, lines
}

func TestModes(t *testing.T) {
	injector, requestSyncs, results := startChild(t)
	for mode, expected := range map[Mode]string{Pass: "<nil>", Fail: "input/output error"} {
		injector.SetMode(Stall)
		faultCount := injector.CountFaults()
		requestSyncs(1)
		for injector.CountFaults() == faultCount {
			select {
			case result := <-results:
				t.Fatalf("a stalled fsync returned %q", result)
			case <-time.After(50 * time.Millisecond):
			}
		}
		injector.SetMode(mode)
		requestSyncs(1)
		if stalled, later := <-results, <-results; stalled != expected || later != expected {
			t.Errorf("in mode %d the stalled fsync returned %q and a later one %q, expected %q", mode, stalled, later, expected)
		}
	}
}

// BenchmarkPassedFsync measures the interception alone when TMPDIR is on tmpfs.
func BenchmarkPassedFsync(b *testing.B) {
	_, requestSyncs, results := startChild(b)
	requestSyncs(b.N)
	<-results
}
