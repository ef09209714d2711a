package e2e

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/client"
)

func TestDeletionOfAnUnusedCursorChecksItsVersionAndItsGroup(t *testing.T) {
	t.Parallel()
	cluster := startKafkaCluster(t, false)
	saveCursor := func(name string) client.Cursor {
		saved, err := cluster.native.SaveCursor(t.Context(), name, 0)
		requireNoError(t, err)
		return saved
	}
	ofGroup, outdated, unused := saveCursor(kafkaGroup+"@idle:0"), saveCursor("reports"), saveCursor("reports")
	cluster.newFranzClient(kgo.ConsumeTopics(cluster.topic), kgo.ConsumerGroup(kafkaGroup), kgo.DisableAutoCommit())
	cluster.waitForGroupSize(1)
	for _, kept := range []client.Cursor{ofGroup, outdated} {
		if err := cluster.native.DeleteCursorIfUnused(t.Context(), kept); !errors.Is(err, client.ErrVersionConflict) {
			t.Errorf("the deletion of cursor %q returned %v, expected a conflict", kept.Name, err)
		}
	}
	requireNoError(t, cluster.native.DeleteCursorIfUnused(t.Context(), unused))
	if cursors, err := cluster.native.ListCursors(t.Context(), ""); err != nil || len(cursors) != 1 || cursors[0].Name != ofGroup.Name {
		t.Errorf("the cursors are %+v with error %v, expected only %q", cursors, err, ofGroup.Name)
	}
}
