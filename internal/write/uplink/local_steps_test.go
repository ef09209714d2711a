package uplink

import (
	"slices"
	"sync"
	"testing"
)

func TestLocalStepsAreSubmittedInTheOrderOfTheirCreation(t *testing.T) {
	t.Parallel()
	const stepCount = 200
	var queue localStepQueue
	var submitted, expected []int
	var steps []*localStep
	for number := range stepCount {
		step := queue.addStep()
		step.submitFunctions = []func(){func() { submitted = append(submitted, number) }}
		steps, expected = append(steps, step), append(expected, number)
	}
	var goroutines sync.WaitGroup
	for _, step := range slices.Backward(steps) {
		goroutines.Go(func() { queue.finishStep(step) })
	}
	if goroutines.Wait(); !slices.Equal(submitted, expected) {
		t.Errorf("the steps were submitted in the order %v", submitted)
	}
}

// A refusal frees the window, which starts the next step on the same goroutine.
func TestSubmittedLocalStepCanStartAnother(t *testing.T) {
	t.Parallel()
	var queue localStepQueue
	var submitted []string
	first := queue.addStep()
	first.submitFunctions = []func(){func() {
		second := queue.addStep()
		second.submitFunctions = []func(){func() { submitted = append(submitted, "second") }}
		queue.finishStep(second)
		submitted = append(submitted, "first")
	}}
	if queue.finishStep(first); !slices.Equal(submitted, []string{"first", "second"}) {
		t.Errorf("the steps were submitted in the order %v", submitted)
	}
}
