package feedplan

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func (m *treeModel) setPaused(isPaused bool, names ...string) {
	for _, name := range names {
		m.byName[name].isPaused, m.byName[name].isImpaired = isPaused, true
	}
}

func (m *treeModel) pauseFor(duration time.Duration, names ...string) {
	m.setPaused(true, names...)
	m.runFor(duration)
	m.setPaused(false, names...)
}

func (m *treeModel) requireFanOut(t *testing.T, maxRemoteCount int) {
	t.Helper()
	remoteCounts := map[string]int{}
	for _, member := range m.members[len(m.topology.Voters):][:len(m.topology.Followers)] {
		if source := member.selection.Parent.Source; source.GetHost() != member.GetHost() {
			if remoteCounts[source.Name]++; remoteCounts[source.Name] > maxRemoteCount {
				t.Errorf("%s sends more than %d copies to other hosts", source.Name, maxRemoteCount)
			}
		}
	}
}

func TestFaultOfParentAddsAtMost200MillisecondsOfLag(t *testing.T) {
	faults := map[string]func(m *treeModel, parent *treeMember){
		"paused": func(m *treeModel, parent *treeMember) { m.pauseFor(3*time.Second, parent.Name) },
		"paused while the log is idle": func(m *treeModel, parent *treeMember) {
			m.isIdle = true
			m.runFor(time.Second)
			m.setPaused(true, parent.Name)
			m.runFor(time.Second)
			m.isIdle = false
			m.pauseFor(time.Second, parent.Name)
		},
		"keeps pausing": func(m *treeModel, parent *treeMember) {
			for range 6 {
				m.pauseFor(3*time.Second, parent.Name)
				m.runFor(1500 * time.Millisecond)
			}
		},
		"late": func(m *treeModel, parent *treeMember) {
			parent.sendDelay = 300 * time.Millisecond
			m.runFor(10 * time.Second)
		},
		"lossy": func(m *treeModel, parent *treeMember) {
			parent.lossRate = 0.03
			m.runFor(10 * time.Second)
		},
	}
	for faultName, injectFault := range faults {
		for _, parentName := range []string{"f00", "v01"} {
			t.Run(faultName+"/"+parentName, func(t *testing.T) {
				t.Parallel()
				m := startTree()
				parent := m.byName[parentName]
				injectFault(m, parent)
				m.requireFanOut(t, remoteFanOut+1)
				parent.sendDelay, parent.lossRate = 0, 0
				m.runFor(5 * time.Second)
				t.Logf("maxLag %s, moveCount %d", m.maxLag, m.moveCount)
				// The limit allows for seven children that each leave and return twice.
				if m.maxLag > 200*time.Millisecond || m.leaderRequestCount > 0 || m.moveCount > 28 {
					t.Errorf("maxLag is %s, leaderRequestCount %d and moveCount %d, expected at most 200ms, 0 and 28", m.maxLag, m.leaderRequestCount, m.moveCount)
				}
				requireEqual(t, m.listDisplaced(), nil)
			})
		}
	}
}

func TestFollowersVanishWithTheLeader(t *testing.T) {
	for name, isLost := range map[string]func(index int) bool{
		"one host":    func(index int) bool { return index < 5 },
		"two hosts":   func(index int) bool { return index < 10 },
		"every third": func(index int) bool { return index%3 == 0 },
	} {
		m := startTree()
		for i, follower := range m.topology.Followers {
			if isLost(i) {
				m.setPaused(true, follower.Name)
			}
		}
		m.setPaused(true, "v00", "v02")
		m.runFor(300 * time.Millisecond)
		m.setLeader("v01")
		// Until here nobody had the old leader's last batch.
		m.runFor(200 * time.Millisecond)
		m.maxLag = 0
		if m.runFor(5 * time.Second); m.maxLag > 50*time.Millisecond || m.leaderRequestCount > 0 {
			t.Errorf("%s: from 200ms after the election, maxLag is %s and leaderRequestCount %d, expected at most 50ms and 0", name, m.maxLag, m.leaderRequestCount)
		}
	}
}

func TestFaultOfLeaderOrOwnPauseChangesNoParent(t *testing.T) {
	for name, injectFault := range map[string]func(m *treeModel){
		"paused leader": func(m *treeModel) {
			for range 10 {
				m.pauseFor(900*time.Millisecond, "v00")
				m.runFor(330 * time.Millisecond)
			}
		},
		"late leader": func(m *treeModel) { m.byName["v00"].sendDelay = 300 * time.Millisecond },
		"idle log":    func(m *treeModel) { m.isIdle = true },
		"own pause":   func(m *treeModel) { m.pauseFor(3*time.Second, "f29") },
	} {
		m := startTree()
		injectFault(m)
		if m.runFor(10 * time.Second); m.candidateCount > 0 || m.leaderRequestCount > 0 {
			t.Errorf("%s: candidateCount is %d and leaderRequestCount %d, expected 0", name, m.candidateCount, m.leaderRequestCount)
		}
	}
}

func TestMemberThatReadsLateStartsNoSecondFeed(t *testing.T) {
	m := startTree()
	late := m.byName["f29"]
	late.readDelay, late.isImpaired = 500*time.Millisecond, true
	watches := late.selection.Watches
	if m.runFor(20 * time.Second); m.candidateCount > 0 || !slices.Equal(late.selection.Watches, watches) {
		t.Errorf("the member started %d feeds, and changed its watches from %v to %v, expected no change", m.candidateCount, watches, late.selection.Watches)
	}
}

func TestParentTimeoutFollowsMeasuredJitter(t *testing.T) {
	for _, jitter := range []time.Duration{0, 40 * time.Millisecond} {
		t.Run(fmt.Sprint(jitter), func(t *testing.T) {
			m := startTree()
			parent, child := m.byName["v01"], m.byName["f00"]
			for range 100 {
				parent.sendDelay = time.Duration(m.random.Float64() * float64(jitter))
				m.runFor(100 * time.Millisecond)
			}
			parent.sendDelay = 66 * time.Millisecond
			m.runFor(time.Second)
			requireEqual(t, child.selection.Parent.Source != parent.Endpoint, jitter == 0)
		})
	}
}

func TestProbationOutlastsDeathInGossip(t *testing.T) {
	m := startTree()
	followers := m.topology.Followers
	m.pauseFor(time.Second, "f00")
	m.topology.Followers = followers[1:]
	m.runFor(2 * time.Second)
	m.topology.Followers = followers
	m.runFor(probationBackoff.Min - 100*time.Millisecond)
	requireEqual(t, m.byName["f01"].selection.Parent.Source.Name != "f00", true)
	m.runFor(2 * time.Second)
	requireEqual(t, m.listDisplaced(), nil)
}

func TestLeaderFeedsOnlyWhileEveryOtherVoterLags(t *testing.T) {
	m := startTree()
	m.setPaused(true, "v01", "v02", "v03", "v04")
	m.runFor(StallTimeout)
	requireEqual(t, m.byName["f00"].selection.Parent.Source.Name, "v00")
	m.setPaused(false, "v01", "v02", "v03", "v04")
	m.runFor(5 * time.Second)
	requireEqual(t, m.listDisplaced(), nil)
}

func TestParentThatBecomesLeaderFeedsUntilReplaced(t *testing.T) {
	m := startTree()
	child := m.byName["f00"]
	formerParent := child.selection.Parent
	m.setLeader(formerParent.Source.Name)
	m.applySelection(child, child.selector.SelectSubscriptions(m.now, m.getTopology(child), child.Progress))
	requireEqual(t, child.selection.Parent, formerParent)
	m.runFor(time.Second)
	requireEqual(t, m.listDisplaced(), nil)

	// The end of the replaced subscription does not affect its successor.
	newParent := child.selection.Parent
	child.selector.ObserveFailure(m.now, formerParent.ID)
	requireEqual(t, child.selector.SelectSubscriptions(m.now, m.getTopology(child), child.Progress).Parent, newParent)
}

func TestClosedParentIsReplacedWithoutTimeout(t *testing.T) {
	m := startTree()
	child := m.byName["f00"]
	child.selector.ObserveFailure(m.now, child.selection.Parent.ID)
	selection := child.selector.SelectSubscriptions(m.now, m.getTopology(child), child.Progress)
	requireEqual(t, selection.Parent, Subscription{})
	requireEqual(t, selection.Candidate.Source, m.getTopology(child).RankParents()[1])
}
