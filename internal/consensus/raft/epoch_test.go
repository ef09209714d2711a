package raft

import (
	"slices"
	"testing"
)

func listEpochs(newest, oldest Epoch) (epochs []Epoch) {
	for epoch := newest; epoch >= oldest; epoch-- {
		epochs = append(epochs, epoch)
	}
	return epochs
}

func TestEpochsInUseAreNotEvicted(t *testing.T) {
	epochs := Epochs{Current: 2}
	for epoch := Epoch(2); epoch < 500; epoch++ {
		epochs.merge([]Epoch{3}, []Epoch{epoch})
	}
	if actual, expected := epochs.listKnown(), append(listEpochs(499, 406), 3, 2); !slices.Equal(actual, expected) {
		t.Errorf("the known epochs are %v, expected %v", actual, expected)
	}
}

func TestOutdatedListEvictsNoRecentEpoch(t *testing.T) {
	var epochs Epochs
	epochs.merge(nil, listEpochs(1000, 905))
	epochs.merge(nil, listEpochs(200, 105), listEpochs(999, 904), listEpochs(1001, 906))
	for _, recent := range listEpochs(1001, 960) {
		if !epochs.contains(recent) {
			t.Errorf("epoch %d is evicted from %v", recent, epochs.Known)
		}
	}
}
