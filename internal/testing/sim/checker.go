package sim

import (
	"fmt"
	"sort"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// violation is the panic value of a failed check. A safety check's text starts with the promise, P1 to P6.
type violation struct{ error }

// checker observes every process and disk, and records the committed history.
type checker struct {
	cluster *cluster
	// log is every batch that any voter has committed.
	log []event.Batch
	// commitTerm is the term of the leader that committed the end of log.
	commitTerm event.Term
	leaders    map[event.Term]string
	// fenced has each name's highest incarnation that completed its fence.
	fenced      raft.Vector
	votes       map[voteKey]raft.VoterID
	stored      map[string]event.DirectoryEntry
	appends     map[appendKey]*appendRecord
	state       stateTrace
	assignments assignmentTrace
	conditions  conditionModel
	// topics are those of the events in log, sorted by name.
	topics []service.Topic
}

// voteKey names one vote. A later incarnation may vote again, because it cancels the earlier vote.
type voteKey struct {
	incarnation raft.Incarnation
	term        event.Term
}

func newChecker(c *cluster) checker {
	return checker{
		cluster: c, leaders: map[event.Term]string{}, votes: map[voteKey]raft.VoterID{},
		stored: map[string]event.DirectoryEntry{}, appends: map[appendKey]*appendRecord{},
		state:      stateTrace{machine: logstate.NewMachine(event.LogPosition{})},
		conditions: conditionModel{versionedTopics: map[string]bool{}, versions: map[ledgerKey]service.KeyVersion{}},
	}
}

func (k *checker) failf(format string, arguments ...any) {
	panic(violation{fmt.Errorf(format, arguments...)})
}

func (k *checker) requireSuccess(err error) {
	if err != nil {
		k.failf("unexpected error: %w", err)
	}
}

func (k *checker) getCommit() event.LogPosition {
	if len(k.log) == 0 {
		return event.LogPosition{}
	}
	return k.log[len(k.log)-1].LogPosition()
}

func (k *checker) getBatchAt(offset event.Offset) (event.Batch, error) {
	index := sort.Search(len(k.log), func(i int) bool { return k.log[i].EndOffset() > offset })
	if index == len(k.log) {
		k.failf("P3: a request ID index names the uncommitted offset %d", offset)
	}
	return k.log[index], nil
}

func (k *checker) isCommitted(logPosition event.LogPosition) bool {
	return logPosition.Index == 0 || int(logPosition.Index) <= len(k.log) && k.log[logPosition.Index-1].LogPosition() == logPosition
}

func (k *checker) requireCommitted(name string, logPosition event.LogPosition) {
	if !k.isCommitted(logPosition) {
		k.failf("P1, P2: %s treats batch %d of term %d as committed, and the committed log does not have it", name, logPosition.Index, logPosition.Term)
	}
}

func (k *checker) observeElection(leader *voter, term event.Term) {
	if previous, exists := k.leaders[term]; exists {
		k.failf("P4: %s and %s were both elected in term %d", previous, leader.name, term)
	}
	k.leaders[term] = leader.name
	if len(k.log) > 0 && term > k.commitTerm && !leader.disk.containsBatch(k.log[len(k.log)-1]) {
		k.failf("P1: %s was elected in term %d without committed batch %d", leader.name, term, len(k.log))
	}
}

func (k *checker) observeCommit(v *voter, batches []event.Batch) {
	for _, batch := range batches {
		if previous := k.getCommit(); batch.Follows(previous) {
			if batch.Timestamp() < previous.Timestamp {
				k.failf("the timestamp decreases at batch %d", batch.Index())
			}
			k.log, k.commitTerm = append(k.log, batch), v.summary.Term
			k.recordAppends(batch)
			k.recordEvents(batch)
			k.recordStateWrites(batch)
			k.recordConditions(batch)
			k.recordAssignments(batch)
			k.checkDurability()
		}
		k.requireCommitted(v.name, batch.LogPosition())
	}
}

func (k *checker) observePhase(v *voter) {
	if v.summary.Phase == raft.PhaseRestoring && v.hasHighestIncarnation() {
		k.fenced[v.id] = v.disk.state.Vector[v.id]
		for _, other := range k.cluster.machines {
			if d := &other.disk; other != v && other.id == v.id {
				d.isLost, d.isOnlyReplaced = true, (d.isOnlyReplaced || !d.isLost) && (v.disk.state.HasLostData || v.disk.state.IsSuperseded)
			}
		}
	}
	if v.isVerified() && !v.hasHighestIncarnation() && !v.disk.hasHadRival && v.disk.previousLocation == nil {
		k.failf("P1: %s is verified under an incarnation that its own machine has fenced", v.name)
	}
	if v.isVerified() && v.disk.isDiverged {
		k.failf("P2: %s is verified with committed batches of another history", v.name)
	}
	k.checkDurability()
}

// checkDurability fails as soon as a majority could elect a leader without the last committed
// batch, whether or not the run goes on to do so.
func (k *checker) checkDurability() {
	if len(k.log) == 0 {
		return
	}
	last := k.log[len(k.log)-1]
	lackingCount := k.cluster.countVoters(func(v *voter) bool {
		return !v.disk.containsBatch(last) && (v.isVerified() && v.hasHighestIncarnation() || !v.hasLostDisk()) && (!v.isContested() || !v.rival.disk.containsBatch(last))
	})
	if lackingCount >= k.cluster.getMajority() {
		k.failf("P1: %d voters that may vote lack committed batch %d on their disks", lackingCount, last.Index())
	}
}

// observeMessage checks that a message promises nothing that its sender's disk lacks.
func (k *checker) observeMessage(sender *voter, message *raft.Message) {
	if message.Kind == raft.KindVote {
		k.observeVote(sender, message, message.From)
	} else if message.Kind == raft.KindVoteReply && message.Flags.Has(raft.FlagGranted) {
		k.observeVote(sender, message, message.To)
	}
	if int(message.DurableIndex) > len(sender.disk.checksums) {
		k.failf("P1: %s acknowledged batch %d before it was durable", sender.name, message.DurableIndex)
	}
}

func (k *checker) observeVote(sender *voter, message *raft.Message, candidate raft.VoterID) {
	if state := sender.disk.state; state.Term != message.Term || !state.HasVoted {
		k.failf("P4: %s acted on its vote in term %d before that was durable", sender.name, message.Term)
	}
	key := voteKey{incarnation: message.Vector[sender.id], term: message.Term}
	if previous, exists := k.votes[key]; exists && previous != candidate {
		k.failf("P4: %s voted for voters %d and %d in term %d", sender.name, previous, candidate, message.Term)
	}
	k.votes[key] = candidate
}

func (k *checker) observeRestart(v *voter, image raft.DiskImage) {
	if !v.disk.isDiverged {
		k.requireCommitted(v.name, image.Committed)
	}
	if !v.hasLostDisk() && (image.Freshness == raft.FreshnessLost || v.disk.hasMarker && image.Freshness != raft.FreshnessProven) {
		k.failf("%s lost nothing, and its disk has freshness %d", v.name, image.Freshness)
	}
	v.disk.hasMarker = image.Freshness == raft.FreshnessProven
}

func (k *checker) observeServedBatches(name string, batches []event.Batch) {
	for _, batch := range batches {
		k.requireCommitted(name, batch.LogPosition())
		if string(batch) != string(k.log[batch.Index()-1]) {
			k.failf("P1: %s served different bytes for batch %d", name, batch.Index())
		}
	}
}

// observeLeaderRead takes the commit position at the start of a read, and the read's result.
func (k *checker) observeLeaderRead(expected, actual event.LogPosition) {
	k.requireCommitted("a leader read", actual)
	if actual.Index < expected.Index {
		k.failf("P5: a leader read returned index %d, and index %d had committed before it began", actual.Index, expected.Index)
	}
}
