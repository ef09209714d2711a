package chaos

import (
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

// threeCopiesMultiple is three uncompressed copies of the log as a multiple of the events' bytes.
const threeCopiesMultiple = 3.6

var smallLinksScenario = Scenario{
	Name:              "voters-on-small-links",
	Description:       "Every voter's link carries three copies of the log, and each voter but the leader is paused for 900 ms in turn.",
	Targets:           []Target{noFailedAppend, noElection, noFalseDeath},
	usesClients:       true,
	minBytesPerSecond: 30_000 * loadgen.MeanEventBytes, // At low rates, the headers of messages outweigh their batches.
	memberFlags:       map[service.Role][]string{service.RoleVoter: {"--compression", "none"}},
	setupSteps:        []step{injectFault(keepMembersAlive(capBandwidth(threeCopiesMultiple)), allVoters), sleepFor(adaptationDuration)},
	steps:             []step{pauseVoter("B"), pauseVoter("C"), pauseVoter("D"), pauseVoter("E")},
}

func pauseVoter(letter string) step {
	return composeSteps(injectFor(toleratedPause, pause, selectVoters(letter)), sleepFor(adaptationDuration))
}
