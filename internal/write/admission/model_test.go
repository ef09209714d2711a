package admission

import (
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

const (
	modelAppendBytes          = 800
	floodSender      SenderID = 1
)

type modelMember struct {
	queue                     Queue[*modelAppend]
	submittedCount, sentCount int
}

type modelAppend struct {
	entry                          Entry[*modelAppend]
	member                         *modelMember
	submittedAt, sentAt, arrivedAt clock.Instant
	sender                         SenderID
	// retry, unless nil, is called after a refusal.
	retry func()
}

// leaderModel is one queue that 600 members share. The first member has seven times the mean load.
type leaderModel struct {
	now     clock.Instant
	members [600]modelMember
	marker  Marker
	// unread holds the appends in the network and in the leader's sockets.
	unread, queue            []*modelAppend
	isPaused                 bool
	roundTrip, commitLatency time.Duration
	// maxLatency counts from the sending, and maxWait from the submission.
	maxLatency, maxWait                         time.Duration
	answeredCount, refusedCount, floodSentCount int
}

// applyLoad runs in steps of a millisecond.
func (m *leaderModel) applyLoad(duration time.Duration, submittedPerStep, answeredPerStep int) {
	const readPerStep = 500
	random := rand.New(rand.NewPCG(uint64(m.now), 0))
	for end := m.now.Add(duration); m.now < end; m.now = m.now.Add(time.Millisecond) {
		for range submittedPerStep {
			m.submitAppend(&m.members[max(0, random.IntN(len(m.members)+6)-6)], 1, nil)
		}
		for i := range m.members {
			if queue := &m.members[i].queue; m.now >= queue.GetDeadline() {
				queue.Dispatch(m.now, m.applyDecision)
			}
		}
		if m.isPaused {
			continue
		}
		for count := 0; count < readPerStep && len(m.unread) > 0 && m.now.Sub(m.unread[0].sentAt) >= m.roundTrip; count++ {
			m.marker.ObserveArrival()
			m.unread[0].arrivedAt = m.now
			m.queue, m.unread = append(m.queue, m.unread[0]), m.unread[1:]
		}
		for count := 0; count < answeredPerStep && len(m.queue) > 0 && m.now.Sub(m.queue[0].arrivedAt) >= m.commitLatency; count++ {
			m.answerAppend(m.queue[0])
			m.queue = m.queue[1:]
		}
	}
}

func (m *leaderModel) submitAppend(member *modelMember, attemptNumber uint32, retry func()) {
	m.submitForSender(member, 0, attemptNumber, retry)
}

func (m *leaderModel) submitForSender(member *modelMember, sender SenderID, attemptNumber uint32, retry func()) {
	member.submittedCount++
	submitted := &modelAppend{member: member, sender: sender, submittedAt: m.now, retry: retry}
	member.queue.Add(m.now, &submitted.entry, submitted, Request{Sender: sender, ByteCount: modelAppendBytes, AttemptNumber: attemptNumber})
	member.queue.Dispatch(m.now, m.applyDecision)
}

func (m *leaderModel) applyDecision(decided *modelAppend, decision Decision) {
	if decision == Send {
		if decided.member.sentCount++; decided.sender == floodSender {
			m.floodSentCount++
		}
		decided.sentAt, m.unread = m.now, append(m.unread, decided)
	} else if m.refusedCount++; decided.retry != nil {
		decided.retry()
	}
}

func (m *leaderModel) answerAppend(answered *modelAppend) {
	queue := &answered.member.queue
	m.marker.ObserveCommitDuration(m.commitLatency)
	queue.ObserveReply(m.now, &answered.entry, Reply{IsNewlyStored: true, IsMarked: m.marker.ObserveReply(m.now, m.now.Sub(answered.arrivedAt), true)})
	queue.Remove(&answered.entry)
	queue.Dispatch(m.now, m.applyDecision)
	m.answeredCount++
	m.maxLatency, m.maxWait = max(m.maxLatency, m.now.Sub(answered.sentAt)), max(m.maxWait, m.now.Sub(answered.submittedAt))
}
