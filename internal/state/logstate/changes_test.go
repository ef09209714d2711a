package logstate

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestListChangesReturnsLaterWritesOfOnePrefixAlsoAfterARestart(t *testing.T) {
	log, directory := &testLog{}, t.TempDir()
	client, stop := startReplica(t, log, directory, nil)
	expectChanges := func(afterIndex event.Index, expectedKeys ...string) event.Index {
		t.Helper()
		entries, index, err := client.ListChanges(t.Context(), ChangeQuery{Prefix: TokenPrefix, AfterIndex: afterIndex})
		var keys []string
		for _, entry := range entries {
			keys = append(keys, entry.Key)
		}
		if slices.Sort(keys); err != nil || !slices.Equal(keys, expectedKeys) {
			t.Fatalf("the changes after index %d are %q with error %v, expected %q", afterIndex, keys, err, expectedKeys)
		}
		return index
	}
	var indexes []event.Index
	for index, key := range []string{"token/a", "token/b"} {
		if err := errors.Join(client.PutState(t.Context(), key, []byte{1}), client.PutState(t.Context(), "cursor/a", []byte{1})); err != nil {
			t.Fatal(err)
		}
		indexes = append(indexes, expectChanges(0, []string{"token/a", "token/b"}[:index+1]...))
	}
	stop()
	client, _ = startReplica(t, log, directory, nil)
	expectChanges(indexes[0], "token/b")
	expectChanges(indexes[1])
	if _, _, err := client.ListChanges(t.Context(), ChangeQuery{Prefix: "token/a"}); !errors.Is(err, problem.InvalidRequest) {
		t.Errorf("an unknown prefix has error %v, expected invalid_request", err)
	}
}

// slowConfirmer takes a second, and returns the number of its calls as the index.
type slowConfirmer struct{ callCount event.Index }

func (c *slowConfirmer) ConfirmCommit(context.Context) (event.LogPosition, error) {
	c.callCount++
	time.Sleep(time.Second)
	return event.LogPosition{Index: c.callCount}, nil
}

func TestConfirmationAgeCountsFromTheStartOfItsRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recent recentCommit
		var confirmer slowConfirmer
		for _, step := range []struct {
			maxAge        time.Duration
			expectedIndex event.Index
		}{{time.Hour, 1}, {2 * time.Second, 1}, {time.Second, 2}, {0, 3}} {
			if logPosition, err := recent.confirmCommit(t.Context(), &confirmer, step.maxAge); err != nil || logPosition.Index != step.expectedIndex {
				t.Fatalf("maxAge %s gave index %d and error %v, expected index %d", step.maxAge, logPosition.Index, err, step.expectedIndex)
			}
		}
	})
}
