package e2e

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/quorlog/quorlog/internal/cli"
	"github.com/quorlog/quorlog/internal/testing/chaos/fsyncfault"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// waitTimeout bounds every wait for progress. It detects hangs, and is not a speed target.
const waitTimeout = 60 * time.Second

func TestMain(m *testing.M) {
	if fsyncfault.IsWrapper() {
		panic(fsyncfault.ExecWrappedCommand())
	}
	if servicetest.IsRaceBuild() {
		// GOGC omits a voter's ballast, whose shadow memory costs 200,000 page faults at each start.
		if err := errors.Join(os.Setenv("GOGC", "400"), os.Setenv("GORACE", "atexit_sleep_ms=0")); err != nil {
			panic(err)
		}
	}
	testscript.Main(m, map[string]func(){"quorlog": func() { os.Exit(cli.Run(os.Args[1:])) }})
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newWaitContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// waitForValue repeats fetch until it succeeds. A request of a localcluster.Member ends after 2 s, which a pause can outlast.
func waitForValue[Value any](t testing.TB, fetch func(context.Context) (Value, error)) (value Value) {
	t.Helper()
	waitUntil(t, func() (err error) {
		value, err = fetch(t.Context())
		return err
	})
	return value
}

// waitUntil polls check until it returns nil.
func waitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", waitTimeout, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}
