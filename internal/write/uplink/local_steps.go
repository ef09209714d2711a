package uplink

import (
	"slices"
	"sync"
)

// localStep is the blocks of one step that a voter sends to itself.
type localStep struct {
	// submitFunctions has the results of Leader.PrepareBlock.
	submitFunctions []func()
	isPrepared      bool
}

// localStepQueue lets any number of goroutines hash the blocks of their steps at once, and submits the steps in order.
// No caller waits for an earlier step, because a refusal can start the next step on the goroutine that submits it.
type localStepQueue struct {
	mutex sync.Mutex
	steps []*localStep
	// isSubmitting is true while a goroutine will submit the first steps that are prepared.
	isSubmitting bool
}

// addStep fixes the step's position in the order. finishStep must follow.
func (q *localStepQueue) addStep() *localStep {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	added := new(localStep)
	q.steps = append(q.steps, added)
	return added
}

// finishStep submits prepared, or leaves that to the goroutine of an earlier step.
func (q *localStepQueue) finishStep(prepared *localStep) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	prepared.isPrepared = true
	for !q.isSubmitting && len(q.steps) > 0 && q.steps[0].isPrepared {
		first := q.steps[0]
		q.steps, q.isSubmitting = slices.Delete(q.steps, 0, 1), true
		q.mutex.Unlock()
		for _, submit := range first.submitFunctions {
			submit()
		}
		q.mutex.Lock()
		q.isSubmitting = false
	}
}
