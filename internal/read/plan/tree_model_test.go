package feedplan

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

const treeTick = 2 * time.Millisecond

// treeNetwork describes the followers' hosts.
type treeNetwork struct {
	hostCount int
	// jitter bounds the random delay of a frame between hosts.
	jitter time.Duration
	// feedSetup is added to the handshake of a feed that replaces a parent.
	feedSetup time.Duration
}

// treeModel is five voters, thirty followers and three gateways in virtual time. The
// leader commits one batch in each tick, and failed members stay in every view.
type treeModel struct {
	treeNetwork
	now      clock.Instant
	random   *rand.Rand
	topology Topology
	members  []*treeMember
	byName   map[string]*treeMember
	isIdle   bool
	// commitTimes holds the time of each index.
	commitTimes []clock.Instant
	// maxLag is the highest of any follower or gateway that is not impaired.
	maxLag                                        time.Duration
	moveCount, candidateCount, leaderRequestCount int
}

type treeMember struct {
	service.Endpoint
	role service.Role
	Progress
	selector  *ParentSelector
	selection Selection
	// streams holds what this member receives. A replica's first is from the leader.
	streams         []*treeStream
	nextConfirmTime clock.Instant

	isPaused, isImpaired bool
	sendDelay            time.Duration
	// lossRate is the share of frames that wait 200 ms for a retransmission.
	lossRate float64
	// readDelay is how long each frame with batches waits in the member's socket.
	readDelay time.Duration
}

type treeStream struct {
	id                   uint64
	source               *treeMember
	isWatch, isOpen      bool
	sentIndex            event.Index
	sendTime, noticeTime clock.Instant
	frames               []treeFrame
}

type treeFrame struct {
	arrivalTime clock.Instant
	index       event.Index
	hasBatches  bool
}

// startTree returns a model on six hosts whose tree has formed.
func startTree() *treeModel { return startTreeOn(treeNetwork{hostCount: 6}, 1) }

func startTreeOn(network treeNetwork, seed uint64) *treeModel {
	m := &treeModel{treeNetwork: network, random: rand.New(rand.NewPCG(seed, 0)), byName: map[string]*treeMember{}, commitTimes: []clock.Instant{0}}
	m.topology = Topology{Leader: "v00", Voters: buildEndpoints("v", 5), Followers: buildEndpoints("f", 30)}
	assignHosts(m.topology.Followers, network.hostCount)
	for i := range m.topology.Voters {
		m.topology.Voters[i].Address = m.topology.Voters[i].Name + ":7400"
	}
	addMembers := func(role service.Role, endpoints []service.Endpoint) {
		for _, endpoint := range endpoints {
			m.byName[endpoint.Name] = &treeMember{Endpoint: endpoint, role: role, selector: NewParentSelector()}
			m.members = append(m.members, m.byName[endpoint.Name])
		}
	}
	addMembers(service.RoleVoter, m.topology.Voters)
	addMembers(service.RoleFollower, m.topology.Followers)
	addMembers(service.RoleGateway, buildEndpoints("g", 3))
	m.setLeader("v00")
	m.runFor(3*time.Second + time.Duration(m.random.IntN(1000))*time.Millisecond)
	m.resetCounts()
	return m
}

func (m *treeModel) resetCounts() {
	m.maxLag, m.moveCount, m.candidateCount, m.leaderRequestCount = 0, 0, 0, 0
}

func (m *treeModel) setLeader(name string) {
	m.topology.Leader, m.byName[name].LogPositionIndex = name, event.Index(len(m.commitTimes)-1)
	for _, voter := range m.members[:len(m.topology.Voters)] {
		voter.streams = []*treeStream{{source: m.byName[name], noticeTime: clock.Never}}
	}
}

func (m *treeModel) getTopology(member *treeMember) Topology {
	topology := m.topology
	topology.Name, topology.Role = member.Name, member.role
	return topology
}

// listDisplaced returns the members whose parent is not the best in their ranking.
func (m *treeModel) listDisplaced() (names []string) {
	for _, member := range m.members[len(m.topology.Voters):] {
		if member.selection.Parent.Source != m.getTopology(member).RankParents()[0] {
			names = append(names, member.Name)
		}
	}
	return names
}

func (m *treeModel) runFor(duration time.Duration) {
	for range duration / treeTick {
		m.now = m.now.Add(treeTick)
		if leader := m.byName[m.topology.Leader]; !leader.isPaused && !m.isIdle {
			leader.LogPositionIndex++
			m.commitTimes = append(m.commitTimes, m.now)
		}
		for _, member := range m.members {
			m.stepMember(member)
			if next := int(member.LogPositionIndex) + 1; member.role != service.RoleVoter && !member.isImpaired && next < len(m.commitTimes) {
				m.maxLag = max(m.maxLag, m.now.Sub(m.commitTimes[next]))
			}
		}
	}
}

func (m *treeModel) stepMember(member *treeMember) {
	mustSelect := m.now >= member.selection.Deadline
	member.HasUnreadFrames = false
	for _, stream := range member.streams {
		m.sendFrame(stream, member)
		for ; !member.isPaused && len(stream.frames) > 0 && stream.frames[0].arrivalTime <= m.now; stream.frames = stream.frames[1:] {
			frame := stream.frames[0]
			if frame.hasBatches && m.now < frame.arrivalTime.Add(member.readDelay) {
				member.HasUnreadFrames = member.HasUnreadFrames || stream.id == member.selection.Parent.ID
				break
			}
			if frame.hasBatches {
				member.LogPositionIndex = max(member.LogPositionIndex, frame.index)
			}
			if member.role != service.RoleVoter && member.selector.ObserveFrame(m.now, stream.id, frame.index, member.LogPositionIndex, frame.hasBatches) {
				mustSelect = true
			}
		}
	}
	if member.isPaused || member.role == service.RoleVoter {
		return
	}
	isConfirmDue := m.now >= member.nextConfirmTime || member.selection.MustConfirm && m.now.Sub(member.ConfirmTime) >= 200*time.Millisecond
	if leader := m.byName[m.topology.Leader]; isConfirmDue && !leader.isPaused {
		member.CommitIndex = leader.LogPositionIndex - min(leader.LogPositionIndex, event.Index(leader.sendDelay/treeTick))
		member.ConfirmTime, member.nextConfirmTime, mustSelect = m.now, m.now.Add(ConfirmInterval), true
	}
	if mustSelect {
		m.applySelection(member, member.selector.SelectSubscriptions(m.now, m.getTopology(member), member.Progress))
	}
}

func (m *treeModel) applySelection(member *treeMember, selection Selection) {
	if selection.Parent != member.selection.Parent && !member.isImpaired {
		m.moveCount++
	}
	var streams []*treeStream
	for i, subscription := range append([]Subscription{selection.Parent, selection.Candidate}, selection.Watches...) {
		if index := slices.IndexFunc(member.streams, func(stream *treeStream) bool { return stream.id == subscription.ID }); index >= 0 {
			streams = append(streams, member.streams[index])
		} else if subscription.ID != 0 {
			// The handshake takes two ticks.
			streams = append(streams, &treeStream{
				id: subscription.ID, source: m.byName[subscription.Source.Name], isWatch: i > 1,
				sentIndex: member.LogPositionIndex, sendTime: m.now.Add(2 * treeTick), noticeTime: clock.Never,
			})
			if i == 1 {
				m.candidateCount++
				if selection.Parent.ID != 0 {
					streams[len(streams)-1].sendTime = m.now.Add(2*treeTick + m.feedSetup)
				}
			}
			if subscription.Source.Name == m.topology.Leader {
				m.leaderRequestCount++
			}
		}
	}
	member.selection, member.streams = selection, streams
}

func (m *treeModel) sendFrame(stream *treeStream, receiver *treeMember) {
	source := stream.source
	hasNews := source.LogPositionIndex > stream.sentIndex
	if source.isPaused || m.now < stream.sendTime || stream.isOpen && !hasNews && m.now < stream.noticeTime {
		return
	}
	frame := treeFrame{arrivalTime: m.now.Add(treeTick + source.sendDelay), index: source.LogPositionIndex, hasBatches: stream.isOpen && hasNews && !stream.isWatch}
	if m.jitter > 0 && source.GetHost() != receiver.GetHost() {
		frame.arrivalTime = frame.arrivalTime.Add(time.Duration(m.random.Int64N(int64(m.jitter))))
	}
	if m.random.Float64() < source.lossRate {
		frame.arrivalTime = frame.arrivalTime.Add(200 * time.Millisecond)
	}
	stream.frames, stream.isOpen, stream.noticeTime = append(stream.frames, frame), true, clock.Never
	if stream.isWatch {
		stream.sentIndex, stream.sendTime = frame.index, m.now.Add(ReportInterval)
	} else if frame.hasBatches {
		stream.sentIndex, stream.noticeTime = frame.index, m.now.Add(IdleNoticeDelay)
	}
}
