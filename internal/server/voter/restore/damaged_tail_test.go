package restore

import (
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

func TestDamagedLastBatchesAreNotDroppedSilently(t *testing.T) {
	t.Parallel()
	log := buildLog(4)
	for _, damagedOffsets := range [][]event.Offset{{3}, {2, 3}, {2}} {
		// The last two batches are one write, so neither shows that the other was durable.
		directory := writeVoter(t, "a", log[:2])
		applyWrite(t, directory, "a", log[2:], raft.HardState{ClusterID: testClusterID, Term: 1})
		for _, offset := range damagedOffsets {
			damageBatch(t, directory, log[offset])
		}
		endOffset := damagedOffsets[0]
		requireFailure(t, Config{SourceDirectories: []string{directory}}, directory, fmt.Sprint("--end-offset ", endOffset))
		requireRestoredLog(t, Config{SourceDirectories: []string{directory}, EndOffset: &endOffset}, log[:endOffset])
		requireRestoredLog(t, Config{SourceDirectories: []string{directory, writeVoter(t, "b", log)}}, log)
		if damagedOffsets[len(damagedOffsets)-1] == 3 {
			requireFailure(t, Config{SourceDirectories: []string{directory, writeVoter(t, "b", log[:3])}}, directory, "--end-offset 3")
		}
	}
}
