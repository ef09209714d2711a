package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

const (
	// After each round of random faults, everything is healed and the cluster must commit again.
	roundDuration = 15 * time.Second
	// maxLostDisks is the number of lost and unrecovered voter disks that the promises allow.
	maxLostDisks = voterCount / 2
	// maxFaultSpacing bounds the uniformly distributed time between two injections.
	maxFaultSpacing = 1200 * time.Millisecond
	// One injection in mistakePeriod is an operator's mistake.
	mistakePeriod = 5
)

// faultDurations lie on both sides of the failure detectors' timeouts.
var faultDurations = []time.Duration{0, 200 * time.Millisecond, 500 * time.Millisecond, 900 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second, 7 * time.Second}

var randomScenarios = []Scenario{addForeignDirectories(Scenario{
	Name:            "random",
	Description:     "Overlapping faults and operators' mistakes of every kind on all roles, for --duration, with data in memory.",
	appendsToVoters: true,
	hasMemoryDisks:  true,
	steps:           []step{saveImages(allVoters), appendSegment, injectRandomFaults},
}), addForeignDirectories(Scenario{
	Name:            "random-on-disk",
	Description:     "The same with data on the real disk, and so without full disks.",
	appendsToVoters: true,
	steps:           []step{saveImages(allVoters), appendSegment, injectRandomFaults},
})}

func injectRandomFaults(r *run) error {
	for roundIndex, end := uint64(0), time.Now().Add(r.config.Duration); time.Now().Before(end); roundIndex++ {
		if err := injectRandomRound(roundIndex, min(roundDuration, time.Until(end)))(r); err != nil {
			return err
		}
	}
	return nil
}

// injectRandomRound injects faults for duration, heals them all, and expects progress.
func injectRandomRound(roundIndex uint64, duration time.Duration) step {
	return composeSteps(func(r *run) error {
		round := randomRound{run: r, schedule: rand.New(rand.NewPCG(r.config.Seed, roundIndex)), end: time.Now().Add(duration)}
		return round.injectFaults()
	}, healMembers(selectAllMembers), expectUndoneMistakes(allVoters), expectProgress)
}

// randomRound injects overlapping faults until end.
type randomRound struct {
	*run
	// schedule draws the time and the seed of each injection. An injection's own draws depend on
	// the cluster's state, and with one shared generator they would change every later fault.
	schedule *rand.Rand
	end      time.Time
	// healings is sorted by time.
	healings []healing
}

type healing struct {
	time   time.Time
	faults []*activeFault
}

func drawElement[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawSubset returns up to count of names.
func drawSubset(random *rand.Rand, names []string, count int) []string {
	names = slices.Clone(names)
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:min(count, len(names))]
}

func (r *randomRound) injectFaults() (err error) {
	for next := time.Now(); err == nil && next.Before(r.end); {
		if len(r.healings) > 0 && r.healings[0].time.Before(next) {
			due := r.healings[0]
			r.healings = r.healings[1:]
			if err = sleepFor(time.Until(due.time))(r.run); err == nil {
				err = r.healFaults(due.faults, due.faults[0].names)
			}
		} else if err = sleepFor(time.Until(next))(r.run); err == nil {
			r.random = rand.New(rand.NewPCG(r.schedule.Uint64(), 0))
			err = r.injectOneFault()
			next = next.Add(time.Duration(r.schedule.Int64N(int64(maxFaultSpacing))))
		}
	}
	return err
}

// injectOneFault does nothing if the drawn fault applies to none of the drawn members.
func (r *randomRound) injectOneFault() error {
	role := drawElement(r.random, service.RoleVoter, service.RoleVoter, service.RoleVoter, service.RoleVoter, service.RoleFollower, service.RoleGateway)
	names := r.drawMembers(role)
	// A member has one fault of its process or disk at a time, since healing one may restart it.
	available := filterNames(names, func(name string) bool { return !r.hasLocalFault(name) })
	if r.scenario.hasForeignDirectories && r.random.IntN(mistakePeriod) == 0 {
		return r.injectMistake(role, available)
	}
	var faults []fault
	switch category := r.random.IntN(10); {
	case category < 3:
		faults = []fault{r.drawNetworkFault()}
	case category < 6 || role == service.RoleGateway:
		names, faults = available, []fault{drawElement(r.random, kill, terminate, pause, reboot)}
	case category < 7 && r.scenario.hasMemoryDisks:
		names, faults = available, []fault{drawElement(r.random, stallFsync, failFsync, fillDisk)}
	case category < 7:
		names, faults = available, []fault{drawElement(r.random, stallFsync, failFsync)}
	default:
		return r.loseDisks(role, available)
	}
	return r.injectTemporarily(names, faults...)
}

func (r *randomRound) injectTemporarily(names []string, faults ...fault) error {
	if r.scenario.longLivedMembers != nil && slices.ContainsFunc(faults, func(f fault) bool { return f.endsProcess }) {
		names = subtractNames(names, r.scenario.longLivedMembers(r.run))
	}
	if len(names) == 0 {
		return nil
	}
	firstIndex := len(r.activeFaults)
	for _, injected := range faults {
		if err := r.injectFault(injected, names); err != nil {
			return err
		}
	}
	r.healings = append(r.healings, healing{time.Now().Add(drawElement(r.random, faultDurations...)), slices.Clone(r.activeFaults[firstIndex:])})
	slices.SortFunc(r.healings, func(a, b healing) int { return a.time.Compare(b.time) })
	return nil
}

func (r *randomRound) hasLocalFault(name string) bool {
	return r.hasFault(name, func(f fault) bool { return f.getConditions == nil })
}

// drawMembers favours single members and, among the voters, the leader.
func (r *randomRound) drawMembers(role service.Role) []string {
	if leaderships := r.load.ListLeaderships(); role == service.RoleVoter && r.random.IntN(3) == 0 && len(leaderships) > 0 {
		return []string{leaderships[len(leaderships)-1].Leader}
	}
	names := r.listNames(role)
	return drawSubset(r.random, names, drawElement(r.random, 1, 1, 1, 1, 2, 2, 3, max(voterCount, len(names)/20)))
}

func (r *randomRound) drawNetworkFault() fault {
	peers := drawSubset(r.random, r.voterNames, 1+r.random.IntN(2))
	lossPercent := drawElement(r.random, 1, 5, 30)
	return drawElement(r.random,
		isolate,
		partition,
		dropPackets("drop outgoing", selectAllMembers, outgoing, 100),
		dropPackets("drop incoming", selectAllMembers, incoming, 100),
		dropPackets(fmt.Sprintf("cut links with %v", peers), selectNames(peers...), bothWays, 100),
		dropPackets(fmt.Sprintf("drop to %v", peers), selectNames(peers...), outgoing, 100),
		dropPackets("drop to clients", selectNames(clientsName), outgoing, 100),
		dropPackets(fmt.Sprintf("lose %d%% of packets", lossPercent), selectAllMembers, bothWays, lossPercent),
		capBandwidth(drawElement(r.random, 0.5, 2, 8)),
	)
}

// loseDisks wipes, corrupts or rolls back disks, or saves the images for later rollbacks.
func (r *randomRound) loseDisks(role service.Role, names []string) error {
	lostNames := r.updateLostDisks()
	loss := drawElement(r.random, &wipeDisk, &corruptDisk, &rollBackDisk, &rollBackDisk)
	if loss == &rollBackDisk {
		imaged := filterNames(names, func(name string) bool { return r.disks[name].imageDirectory != "" })
		if r.random.IntN(4) == 0 || len(imaged) == 0 {
			// The image of a lost disk could bring back a corruption that is no longer tracked.
			return saveImages(selectNames(subtractNames(names, lostNames)...))(r.run)
		}
		names = imaged
	}
	if role == service.RoleVoter {
		names = limitDiskLosses(names, lostNames)
	}
	return r.injectTemporarily(names, drawElement(r.random, []fault{*loss}, []fault{*loss, reboot})...)
}

// limitDiskLosses returns those of names that may lose their disks while those of lostNames are lost.
func limitDiskLosses(names, lostNames []string) []string {
	intact := subtractNames(names, lostNames)
	return subtractNames(names, intact[min(len(intact), maxLostDisks-len(lostNames)):])
}

// updateLostDisks returns the voters that have not yet recovered from the loss of their disk.
func (r *randomRound) updateLostDisks() []string {
	return filterNames(r.voterNames, func(name string) bool {
		current := r.disks[name]
		if current.isLost && !current.hasMistake && !r.hasLocalFault(name) && !slices.ContainsFunc(current.corruptions, corruption.isPresent) {
			current.isLost = isRecovered.checkMember(r.ctx, r.cluster.GetMember(name)) != nil
		}
		return current.isLost
	})
}
