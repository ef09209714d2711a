package model

import "math/bits"

const (
	maxVoters       = 5
	maxLogLength    = 3
	maxDelayedCount = 2
)

// voterSet has one bit for each voter's name.
type voterSet uint8

func newVoterSet(names ...uint8) (set voterSet) {
	for _, name := range names {
		set |= 1 << name
	}
	return set
}

func (s voterSet) contains(name uint8) bool { return s&(1<<name) != 0 }
func (s voterSet) count() uint8             { return uint8(bits.OnesCount8(uint8(s))) }

// incarnation has the number in its high four bits and the nonce in its low four, so that < orders incarnations.
type incarnation uint8

const (
	numberUnit = incarnation(16)
	// unprovenNonceBit is set in the nonce of a process that does not count its own disk.
	unprovenNonceBit = incarnation(8)
	// The two high bits of the number are the generation.
	generationUnit = 4 * numberUnit
)

func (i incarnation) getGeneration() incarnation { return i - i%generationUnit }

type vector [maxVoters]incarnation

// log has the term of each batch, followed by zeros. A term has one leader, so an index and a term identify a batch.
type log [maxLogLength]uint8

func (l log) getLength() (length uint8) {
	for length < maxLogLength && l[length] != 0 {
		length++
	}
	return length
}

// getEnd returns a value that orders logs by their last term, and then by their length.
func (l log) getEnd() uint8 {
	if length := l.getLength(); length > 0 {
		return l[length-1]<<4 | length
	}
	return 0
}

func (l log) getPrefix(length uint8) (prefix log) {
	copy(prefix[:length], l[:])
	return prefix
}

func (l log) hasPrefix(prefix log) bool { return l.getPrefix(prefix.getLength()) == prefix }

// copyNextBatch stores the first batch of source that l lacks, and returns the length of their common prefix.
func (l *log) copyNextBatch(source log) uint8 {
	for index := range source.getLength() {
		if l[index] != source[index] {
			*l = source.getPrefix(index + 1)
			return index + 1
		}
	}
	return source.getLength()
}

type phase uint8

const (
	phaseAbsent phase = iota
	phaseAsking
	phaseFencing
	phaseRestoring
	phaseVerified
)

type role uint8

const (
	roleFollowing role = iota
	roleCandidate
	roleLeader
)

type disk struct {
	term uint8
	// hasVoted with an empty votedFor is a vote that recovery has spent.
	hasVoted bool
	votedFor voterSet
	log      log
	// stored is the durable part of process.known.
	stored vector
	// hasKnownLoss is true from the discovery of a loss or of a replacement until the voter is verified.
	hasKnownLoss bool
	// generation is the one that was assigned to this directory, unless isUnassigned.
	generation   incarnation
	isUnassigned bool
	directoryID  uint8
}

// report is a reply to a fence.
type report struct {
	isPresent, isTrusted, isDisputed bool
	term, end                        uint8
}

// recovery is the part of a process that has a meaning only until its fence is complete.
type recovery struct {
	isIntact        bool
	confirmedVector vector
	// askedNonces has the highest nonce of each name at the time of the ask.
	askedNonces [maxVoters]uint8
	reports     [maxVoters]report
}

type process struct {
	disk
	recovery
	name, nonce uint8
	phase       phase
	known       vector
	// target is the log end that phaseRestoring must reach.
	target       uint8
	role         role
	votes        voterSet
	matchIndexes [maxVoters]uint8
	// isLost is known only to the checker. With isReplaced, it means only that another directory has fenced since.
	isLost, isReplaced bool
}

func (p *process) ownsSlot() bool {
	return !p.isUnassigned && p.known[p.name].getGeneration() == p.generation
}

func (p *process) isFenced() bool  { return p.phase >= phaseRestoring }
func (p *process) isTrusted() bool { return p.phase == phaseVerified || p.isIntact }

type messageKind uint8

const (
	kindKeepalive messageKind = iota + 1
	kindFence
	kindFenceReply
	// Only fenced voters process the kinds from kindCopyReply on, and only they send those after it.
	kindCopyReply
	kindVote
	kindVoteReply
	kindAppend
	kindAppendReply
)

func (k messageKind) String() string {
	return [...]string{"", "presence", "fence", "fence reply", "copy reply", "vote request", "vote", "append", "acknowledgement"}[k]
}

type message struct {
	kind               messageKind
	from, to, nonce    uint8
	isTrusted, isOwner bool
	term, matchIndex   uint8
	known              vector
	log                log
}

// state consists of single bytes, so that equal states have equal memory.
type state struct {
	// processes is indexed by name. The last element is a second process under one of the names.
	processes [maxVoters + 1]process
	delayed   [maxDelayedCount]message
	image     disk
	imageName uint8
	// latestNonces has the nonce of each name's latest process.
	latestNonces [maxVoters]uint8
	// usedFaults has one bit for each element of bounds.faults.
	usedFaults, delayCount uint8
	// assignedGenerations and assignedDirectories are the committed assignments.
	assignedGenerations             vector
	assignedDirectories             [maxVoters]uint8
	assignmentCount, directoryCount uint8
	ghostState
}

// ghostState is what the invariants need to know about earlier steps.
type ghostState struct {
	committed  log
	commitTerm uint8
	// electedTerms has one bit for each term that had a leader.
	electedTerms uint8
	// fenced has each name's highest incarnation that completed its fence.
	fenced    vector
	violation violation
}

type violation uint8

const (
	violationTwoLeaders violation = iota + 1
	violationLeaderLacksBatch
	violationConflictingCommit
	violationMajorityLacksBatch
)

func (v violation) String() string {
	return [...]string{
		"no violation", "two leaders in one term", "a leader lacks a committed batch",
		"two batches are committed at one index", "a majority of verified voters lacks a committed batch",
	}[v]
}
