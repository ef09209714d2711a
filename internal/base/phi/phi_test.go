package phi

import (
	"math"
	"testing"
	"time"
)

func TestPhiRisesAndReachesTheThresholdAtTheTimeout(t *testing.T) {
	bounds := Bounds{MinTimeout: 50 * time.Millisecond, MaxTimeout: time.Second, Threshold: 8}
	model := NewModel(bounds)
	for range 500 {
		model.Observe(25 * time.Millisecond)
	}
	if value := model.GetPhi(model.GetTimeout()); math.Abs(value-bounds.Threshold) > 0.001 {
		t.Errorf("phi at the timeout is %v, expected %v", value, bounds.Threshold)
	}
	previous := 0.0
	for wait := time.Millisecond; wait < 1000*time.Hour; wait += wait / 10 {
		value := model.GetPhi(wait)
		if value < previous || math.IsInf(value, 0) || math.IsNaN(value) {
			t.Fatalf("phi after %v is %v, expected a finite value of at least %v", wait, value, previous)
		}
		previous = value
	}
}
