package e2e

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/quorlog/quorlog/internal/cli"
	"github.com/quorlog/quorlog/internal/testing/chaos/fsyncfault"
)

// waitTimeout bounds every wait for progress. It detects hangs, and is not a speed target.
const waitTimeout = 60 * time.Second

func TestMain(m *testing.M) {
	if fsyncfault.IsWrapper() {
		panic(fsyncfault.ExecWrappedCommand())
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
