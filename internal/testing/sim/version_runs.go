package sim

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/quorlog/quorlog/internal/state/keyversion"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// memoryRuns is a keyversion.Destination that no disk fault reaches. A voter's checkpoint has copies on its disk.
type memoryRuns map[uint64][]byte

func (m memoryRuns) HasRun(run keyversion.Run) bool {
	_, isInMemory := run.Source.(memoryRuns)
	return isInMemory
}

func (m memoryRuns) OpenRun(_ context.Context, run keyversion.Run) (keyversion.RunReader, error) {
	return keyversion.ReadFunc(func(byteOffset, length int64) ([]byte, error) { return m[run.ID][byteOffset:][:length], nil }), nil
}

func (m memoryRuns) WriteRun(_ context.Context, id uint64, write func(io.Writer) error) (string, error) {
	var contents bytes.Buffer
	err := write(&contents)
	if err == nil {
		m[id] = contents.Bytes()
	}
	return "", err
}

// flushVersions often moves all keys from memory to runs, and merges those.
func (v *voter) flushVersions() {
	if c := v.cluster; c.hasConditions && c.drawChance(0.3) {
		v.state.machine.GetVersions().EndTable()
		c.checker.requireSuccess(v.state.machine.GetVersions().MoveTo(context.Background(), v.state.runs))
	}
}

// startVersionLookup delays some lookups beyond several batches.
func (v *voter) startVersionLookup(lookup *logstate.VersionLookup) {
	v.schedule(drawElement(v.cluster.random, 0, 0, 200*time.Microsecond, 5*time.Millisecond), func() {
		v.cluster.checker.requireSuccess(lookup.Execute(context.Background(), &keyversion.Prober{}))
	})
}
