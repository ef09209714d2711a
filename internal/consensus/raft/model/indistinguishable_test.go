package model

import "testing"

// history is one path through the model. Its arguments are indexes of state.processes.
type history struct {
	model
	state
}

// newHistory starts with one committed batch on all five voters. Voter 0 leads.
func newHistory() history {
	h := history{model: model{bounds: bounds{voterCount: 5}}}
	h.state = h.buildInitialState()
	h.exchangeMessages(kindAppend, 0, 1, 2, 3, 4)
	return h
}

func (h *history) exchangeMessages(kind messageKind, sender int, receivers ...int) {
	for _, receiver := range receivers {
		sent := h.processes[sender].buildMessage(kind, h.processes[receiver].name)
		if reply := h.receiveMessage(&h.state, &h.processes[receiver], &sent, false); reply.kind != 0 {
			h.receiveMessage(&h.state, &h.processes[sender], &reply, false)
		}
	}
}

// recoverFirstThree reboots and attests voters 0 to 2, which then recover without the others. A copy of the cluster starts in the same way.
func (h *history) recoverFirstThree() {
	for _, kind := range []faultKind{faultReboot, faultAttest} {
		for index := range 3 {
			h.applyFault(&h.state, &h.processes[index], kind)
		}
	}
	for index := range 3 {
		h.startFence(&h.state, &h.processes[index])
	}
	for index := range 3 {
		h.exchangeMessages(kindFence, index, (index+1)%3, (index+2)%3)
	}
}

// electVoterOne elects voter 1 with the votes of electors, and commits its first batch on voters 0 to 2.
func (h *history) electVoterOne(electors ...int) {
	h.processes[1].startCampaign()
	h.exchangeMessages(kindVote, 1, electors...)
	h.exchangeMessages(kindAppend, 1, 0, 2)
}

func requireEqualDisks(t *testing.T, first, second *history, firstCommitted, secondCommitted log) {
	t.Helper()
	for index := range maxVoters {
		if a, b := first.processes[index].disk, second.processes[index].disk; a != b {
			t.Errorf("voter %d has the disk %+v in the first history, and %+v in the second", index, a, b)
		}
	}
	if first.committed != firstCommitted || second.committed != secondCommitted || first.violation != 0 || second.violation != 0 {
		t.Errorf("the histories end with %+v and %+v, expected the commits %v and %v", first.ghostState, second.ghostState, firstCommitted, secondCommitted)
	}
}

// The histories commit different batches at index 2, so a rule that resumes from these disks loses one of them. This is hang-18.
func TestOneRollbackIsIndistinguishableFromTwoCopiedDirectories(t *testing.T) {
	rollback := newHistory()
	rollback.processes[0].appendBatch()
	image := rollback.processes[0].disk
	rollback.electVoterOne(2, 3)
	rollback.recoverFirstThree()
	rollback.electVoterOne(0, 2)
	rollback.processes[0].disk = image

	original, copied := newHistory(), newHistory()
	copied.recoverFirstThree()
	copied.electVoterOne(0, 2)
	copied.electVoterOne(0, 2)
	original.processes[0].appendBatch()
	original.exchangeMessages(kindAppend, 0, 1, 2)
	original.processes[1].startCampaign()
	original.exchangeMessages(kindVote, 1, 3)
	original.processes[1].disk, original.processes[2].disk = copied.processes[1].disk, copied.processes[2].disk

	requireEqualDisks(t, &rollback, &original, log{1, 2, 3}, log{1, 1})
}

// In the second history only the replacement has the batch at index 2, so a rule that resumes without it loses that batch. This is hang-19.
func TestAbandonedReplacementIsIndistinguishableFromAPartitionedOne(t *testing.T) {
	const replacement = maxVoters
	abandoned := newHistory()
	abandoned.applyFault(&abandoned.state, &abandoned.processes[3], faultReplace)
	abandoned.startFence(&abandoned.state, &abandoned.processes[replacement])
	abandoned.exchangeMessages(kindFence, replacement, 4)

	partitioned := abandoned
	partitioned.exchangeMessages(kindFence, replacement, 0, 1)
	partitioned.processes[0].appendBatch()
	partitioned.exchangeMessages(kindAppend, 0, replacement, replacement, 1)

	for _, h := range []*history{&abandoned, &partitioned} {
		h.processes[0].disk, h.processes[1].disk = disk{}, disk{}
	}
	requireEqualDisks(t, &abandoned, &partitioned, log{1}, log{1, 1})
}
