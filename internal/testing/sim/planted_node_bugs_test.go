package sim

// plantedNodeBugs are in the decisions that connect the protocols.
var plantedNodeBugs = []plantedBug{
	{"deposed-leader-acknowledges-a-later-commit", "server/voter/node/control.go",
		" && current.Commit.Term == previous.Term", ""},
	{"undecided-read-is-answered", "server/voter/node/read.go",
		"Read{self: c.self, round: round}", "Read{self: c.self, round: round * 0}"},
}

// plantedFailoverRace violates no promise. It delays the election after a leader's exit to the pause timeout.
var plantedFailoverRace = plantedBug{"only-a-heartbeat-arms-the-monitor", "server/voter/node/failover.go", "if c.isFollowing() &&", "if false &&"}
