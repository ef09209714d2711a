package admission

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

const (
	modelAppendBytes              = 800
	modelConnectionCount          = 15
	modelStep                     = 5 * time.Millisecond
	modelTimeout                  = 5 * time.Second
	floodSender          SenderID = 1
)

type modelMember struct {
	queue                     Queue[*modelAppend]
	submittedCount, sentCount int
}

type modelAppend struct {
	entry                          Entry[*modelAppend]
	member                         *modelMember
	submittedAt, sentAt, arrivedAt clock.Instant
	usedCredit, backlogBytes       int
	flight                         Flight
	sender                         SenderID
	// retry, unless nil, is called after a refusal.
	retry func()
}

// leaderModel is one queue that 120 members share. The first member has seven times the mean number of connections.
type leaderModel struct {
	now     clock.Instant
	members [120]modelMember
	grantor Grantor
	// unread holds the appends in the network and in the leader's sockets.
	unread, queue []*modelAppend
	isPaused      bool
	// readPerStep limits the leader's link, unless it is 0.
	readPerStep int
	// isQueueReplicating makes the queue part of the commit duration, as when the links between voters are full.
	isQueueReplicating       bool
	roundTrip, commitLatency time.Duration
	// maxLatency counts from the sending, and maxWait from the submission. maxOtherWait omits floodSender.
	maxLatency, maxWait, maxOtherWait           time.Duration
	answeredCount, refusedCount, floodSentCount int
}

// applyLoad runs in steps of modelStep.
func (m *leaderModel) applyLoad(duration time.Duration, submittedPerStep, answeredPerStep int) {
	random := rand.New(rand.NewPCG(uint64(m.now), 0))
	for end := m.now.Add(duration); m.now < end; m.now = m.now.Add(modelStep) {
		for range submittedPerStep {
			connection := random.IntN((len(m.members) + 6) * modelConnectionCount)
			m.submitForSender(&m.members[max(0, connection/modelConnectionCount-6)], SenderID(2+connection), 1, nil)
		}
		if m.isPaused {
			continue
		}
		for count := 0; count < cmp.Or(m.readPerStep, 1000) && len(m.unread) > 0 && m.now.Sub(m.unread[0].sentAt) >= m.roundTrip; count++ {
			m.unread[0].backlogBytes = m.grantor.ObserveArrival(m.now, modelAppendBytes)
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
	request := Request{Sender: sender, Client: sender, ByteCount: modelAppendBytes, AttemptNumber: attemptNumber, Deadline: m.now.Add(modelTimeout)}
	member.queue.Add(m.now, &submitted.entry, submitted, request)
	m.dispatchAppends(member)
}

func (m *leaderModel) dispatchAppends(member *modelMember) {
	for queue := &member.queue; queue.HasNext(); {
		decided, decision := queue.TakeNext(m.now)
		if decision == Refuse {
			queue.Remove(&decided.entry)
			if m.refusedCount++; decided.retry != nil {
				decided.retry()
			}
			continue
		}
		if member.sentCount++; decided.sender == floodSender {
			m.floodSentCount++
		}
		decided.usedCredit = queue.GetUsedCredit(&decided.entry)
		decided.sentAt, decided.flight, m.unread = m.now, queue.Window.AddBytes(m.now, modelAppendBytes), append(m.unread, decided)
	}
}

func (m *leaderModel) answerAppend(answered *modelAppend) {
	queue, residence, transit := &answered.member.queue, m.now.Sub(answered.arrivedAt), answered.arrivedAt.Sub(answered.sentAt)
	if m.isQueueReplicating {
		m.grantor.ObserveCommitDuration(residence)
	} else {
		m.grantor.ObserveCommitDuration(m.commitLatency)
	}
	m.grantor.ObserveDeparture(m.now, Departure{
		ByteCount: modelAppendBytes, ClientBytes: answered.usedCredit, BacklogBytes: answered.backlogBytes,
		Transit: transit, Residence: residence, IsNewlyStored: true,
	})
	queue.Window.ReleaseBytes(modelAppendBytes)
	queue.Window.SetCredit(m.grantor.GetCredit(m.now))
	queue.Window.ObserveDelivery(m.now, answered.flight, transit)
	queue.ObserveReply(m.now)
	queue.Remove(&answered.entry)
	m.dispatchAppends(answered.member)
	m.answeredCount++
	m.maxLatency, m.maxWait = max(m.maxLatency, m.now.Sub(answered.sentAt)), max(m.maxWait, m.now.Sub(answered.submittedAt))
	if answered.sender != floodSender {
		m.maxOtherWait = max(m.maxOtherWait, m.now.Sub(answered.submittedAt))
	}
}

func (m *leaderModel) isCongested() bool { return m.grantor.GetCredit(m.now).IsCongested }
