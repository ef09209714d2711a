package topic_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/topic"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// racingState calls runRival before each write.
type racingState struct {
	*servicetest.State
	runRival func()
}

func (s racingState) WriteState(ctx context.Context, write service.StateWrite) (event.Index, error) {
	s.runRival()
	return s.State.WriteState(ctx, write)
}

// newLosingRegistry loses each insertion to another member, which creates the topic scans with 5 partitions.
func newLosingRegistry(t *testing.T) *topic.Registry {
	state, log := servicetest.NewState(10), servicetest.NewLog()
	return topic.NewRegistry(racingState{state, func() {
		if _, _, err := topic.NewRegistry(state, log, servicetest.GetMaxFeatureLevel).CreateTopic(t.Context(), service.Topic{Name: "scans", PartitionCount: 5}); err != nil {
			t.Fatal(err)
		}
	}}, log, servicetest.GetMaxFeatureLevel)
}

func TestMembersAgreeOnTheCountAfterARace(t *testing.T) {
	if resolved, err := newLosingRegistry(t).ResolveTopic(t.Context(), "scans"); err != nil || resolved.PartitionCount != 5 {
		t.Errorf("resolved %+v with error %v, expected 5 partitions", resolved, err)
	}
	for count, expected := range map[int]error{5: nil, 6: problem.VersionConflict} {
		if _, isCreated, err := newLosingRegistry(t).CreateTopic(t.Context(), service.Topic{Name: "scans", PartitionCount: count}); isCreated || !errors.Is(err, expected) {
			t.Errorf("%d partitions: isCreated is %t and the error %v, expected false and %v", count, isCreated, err, expected)
		}
	}
}

func TestFirstOffsetIsZeroOnceEventsNoLongerCreateTopics(t *testing.T) {
	registry := topic.NewRegistry(servicetest.NewState(event.MaxAutomaticTopics+1), servicetest.FillLog(t, 3, 1, 1), servicetest.GetMaxFeatureLevel)
	for number := range event.MaxAutomaticTopics {
		if resolved, err := registry.ResolveTopic(t.Context(), fmt.Sprint(number)); err != nil || resolved.FirstOffset != 3 {
			t.Fatalf("resolved %+v with error %v, expected the first offset 3", resolved, err)
		}
	}
	if _, err := registry.ResolveTopic(t.Context(), "late"); !errors.Is(err, problem.TooLarge) {
		t.Errorf("the error is %v, expected too_large", err)
	}
	if created, _, err := registry.CreateTopic(t.Context(), service.Topic{Name: "late", FirstOffset: 2}); err != nil || created.FirstOffset != 0 {
		t.Errorf("created %+v with error %v, expected the first offset 0", created, err)
	}
	if _, _, err := registry.CreateTopic(t.Context(), service.Topic{Name: "over-quota"}); !errors.Is(err, problem.TooLarge) {
		t.Errorf("the error is %v, expected too_large", err)
	}
}
