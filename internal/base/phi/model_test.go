package phi

import (
	"math"
	"testing"
	"time"
)

var testBounds = Bounds{MinTimeout: 20 * time.Millisecond, MaxTimeout: time.Second, Threshold: 8}

func trainModel(waits ...time.Duration) *Model {
	model := NewModel(testBounds)
	for range 200 {
		for _, wait := range waits {
			model.Observe(wait)
		}
	}
	return &model
}

func TestTimeoutFollowsTheWaitsWithinItsBounds(t *testing.T) {
	quiet, jittery := trainModel(30*time.Millisecond, 32*time.Millisecond), trainModel(time.Millisecond, 61*time.Millisecond)
	if quiet.GetTimeout() > 40*time.Millisecond || jittery.GetTimeout() < 150*time.Millisecond {
		t.Errorf("the timeouts are %v without jitter and %v with it, expected under 40ms and over 150ms", quiet.GetTimeout(), jittery.GetTimeout())
	}
	if value := jittery.GetPhi(jittery.GetTimeout()); math.Abs(value-testBounds.Threshold) > 0.001 {
		t.Errorf("phi at the timeout is %v, expected %v", value, testBounds.Threshold)
	}
	if shortest, longest := trainModel(1).GetTimeout(), trainModel(time.Hour).GetTimeout(); shortest != testBounds.MinTimeout || longest != testBounds.MaxTimeout {
		t.Errorf("the extreme timeouts are %v and %v, expected the bounds", shortest, longest)
	}
}

func TestOneOutageBarelyRaisesTheTimeoutAndALastingDelayIsLearned(t *testing.T) {
	model := trainModel(20*time.Millisecond, 30*time.Millisecond)
	initial := model.GetTimeout()
	if model.Observe(time.Minute); model.GetTimeout() > initial*5/4 {
		t.Errorf("one outage raised the timeout from %v to %v", initial, model.GetTimeout())
	}
	for range 20 {
		model.Observe(200 * time.Millisecond)
	}
	if model.GetTimeout() <= 200*time.Millisecond {
		t.Errorf("after 20 waits of 200ms the timeout is %v", model.GetTimeout())
	}
}

func TestHedgesNeedATimeoutAndBudget(t *testing.T) {
	var budget HedgeBudget
	model, hedgeCount := trainModel(time.Millisecond), 0
	if budget.TryHedge(model, testBounds.MinTimeout-1) {
		t.Error("a request was hedged before its timeout")
	}
	for range 10_000 {
		if budget.RecordRequest(); budget.TryHedge(model, time.Second) {
			hedgeCount++
		}
	}
	if hedgeCount < 200 || hedgeCount > 210 {
		t.Errorf("%d of 10,000 late requests were hedged, expected 2%% and one burst", hedgeCount)
	}
}
