package kafkaapi

import (
	"slices"

	"golang.org/x/sync/errgroup"
)

// callConcurrently returns when call has returned for all items. It has at most maxConcurrentCalls in progress.
func callConcurrently[Item any](items []Item, call func(Item)) {
	if len(items) == 1 {
		call(items[0])
		return
	}
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for _, item := range items {
		calls.Go(func() error {
			call(item)
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
}

// mapSlice returns nil only for nil, which some requests distinguish from an empty array.
func mapSlice[Input, Output any](inputs []Input, convert func(Input) Output) []Output {
	if inputs == nil {
		return nil
	}
	outputs := make([]Output, len(inputs))
	for i, input := range inputs {
		outputs[i] = convert(input)
	}
	return outputs
}

func sortDistinct(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}
