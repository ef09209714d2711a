package kafkaapi

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkaproducer "github.com/quorlog/quorlog/internal/api/kafka/producer"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// runKey names a partition, which need not exist.
type runKey struct {
	topic string
	index int32
}

// runOwner owns one state machine, which the receiver, the responder and the callbacks of appends reach only through applyStep.
type runOwner struct {
	kafkaproducer.Identity
	producer wrappedProducer
	*partitionHistory

	mutex   sync.Mutex
	machine kafkaproducer.Run
}

// partitionHistory passes from a run to the connection's next one for the partition.
type partitionHistory struct {
	// acknowledgedEnd is the offset after the last batch whose response is a success.
	acknowledgedEnd atomic.Uint64
	// renumberedRecord is the last that got errRenumberedBatch. It belongs to the receiver.
	renumberedRecord recordFingerprint
}

// applyStep calls step, which must not block.
func applyStep[Result any](owner *runOwner, step func(*kafkaproducer.Run) Result) Result {
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	return step(&owner.machine)
}

func (o *runOwner) update(step func(*kafkaproducer.Run)) {
	applyStep(o, func(run *kafkaproducer.Run) struct{} {
		step(run)
		return struct{}{}
	})
}

// runTable has the latest run of each partition on one connection. It belongs to the receiver, and the zero value is empty.
type runTable struct {
	runs   map[runKey]*runOwner
	charge partitionCharge
}

// joinRun returns the run that a batch continues or starts, and that run's refusal of it.
func (t *runTable) joinRun(selected runKey, header kafkaproducer.Header, producer wrappedProducer) (owner *runOwner, refusal error) {
	start := func(previous *kafkaproducer.Run, history *partitionHistory) {
		owner = &runOwner{Identity: kafkaproducer.NewIdentity(selected.topic, selected.index, header, rand.Text), producer: producer, partitionHistory: history}
		owner.machine = kafkaproducer.NewRun(owner.Identity, header, chain.NewID(), previous)
		refusal = owner.machine.CheckAdmission()
		if t.runs == nil {
			t.runs = map[runKey]*runOwner{}
		}
		t.runs[selected] = owner
	}
	if owner = t.runs[selected]; owner == nil {
		start(nil, new(partitionHistory))
		return owner, refusal
	}
	owner.update(func(run *kafkaproducer.Run) {
		if refusal = run.CheckAdmission(); !run.IsContinuedBy(header) {
			start(run, owner.partitionHistory)
		}
	})
	return owner, refusal
}

// evictRuns charges memory for the runs that it must keep.
func (t *runTable) evictRuns(memory *connectionMemory) error {
	if len(t.runs) > maxPartitionsPerConnection {
		maps.DeleteFunc(t.runs, func(_ runKey, owner *runOwner) bool { return applyStep(owner, (*kafkaproducer.Run).IsDisposable) })
	}
	if err := t.charge.resize(memory, len(t.runs)); err != nil {
		return fmt.Errorf("too many partitions have pending or failed batches: %w", err)
	}
	return nil
}

// classifyError returns what a producer does after a response with err.
func classifyError(err error) kafkaproducer.Outcome {
	if err == nil {
		return kafkaproducer.OutcomeStored
	}
	if _, isConflict := errors.AsType[*conflictError](err); isConflict {
		return kafkaproducer.OutcomeConflict
	}
	if kerr.IsRetriable(kerr.ErrorForCode(produceErrors.getCode(err))) {
		return kafkaproducer.OutcomeRetriable
	}
	return kafkaproducer.OutcomeFinal
}
