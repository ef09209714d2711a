package voter

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// errSlotChanged makes Run start the voter again, because a replica and a store keep their slot.
var errSlotChanged = fmt.Errorf("%w in the slot that the cluster states", service.ErrRestarting)

// slotPlacement is a process's position among the voter slots.
type slotPlacement struct {
	// initialNames are the sorted names with which the cluster was created. They identify the slots, also after a rename.
	initialNames []string
	self         raft.VoterID
	// table has a name for each slot, and the records that this process knows.
	table assignmentTable
	// storedVoters has the addresses in the data directory.
	storedVoters []service.Endpoint
	// seeds is --voters.
	seeds []service.Endpoint
	// isEmpty is true for a directory without state, whose placement is only a guess from --voters or a peer's statement.
	isEmpty bool
}

// findPlacement reads the placement from the data directory. An empty one has stated, unless that is nil, or else the order of --voters.
func findPlacement(config member.Config, stated *slotPlacement) (slotPlacement, error) {
	stored, err := voterstore.ReadSlot(vfs.OS, config.DataDirectory)
	if err != nil {
		return slotPlacement{}, err
	}
	if stored.Name == "" && stated != nil {
		return *stated, nil
	}
	p := slotPlacement{initialNames: stored.VoterNames, seeds: config.Voters, isEmpty: stored.Name == "" && !stored.IsRestored}
	if stored.Name == "" {
		stored.Name = config.Name
		for _, voter := range config.Voters {
			p.initialNames = append(p.initialNames, voter.Name)
		}
		slices.Sort(p.initialNames)
	}
	p.self = raft.VoterID(slices.Index(p.initialNames, stored.Name))
	for _, name := range p.initialNames {
		p.table.slots = append(p.table.slots, service.VoterAssignment{Name: name})
	}
	// The checkpoint is derived data. Without it, the names follow once the log has been replayed.
	if machine, err := logstate.ReadCheckpoint(vfs.OS, config.DataDirectory, stored.State.ClusterID); err == nil && stored.State.IsEstablished {
		entry, _ := machine.Get(assignmentsKey)
		p.table.merge(parseAssignmentTable(entry, stored.State.ClusterID, len(p.initialNames)))
	}
	var outdatedSlots []raft.VoterID
	for slot, record := range p.table.slots {
		incarnation := stored.State.Vector[slot]
		if incarnation.Address != "" && stored.State.IsEstablished {
			p.storedVoters = append(p.storedVoters, service.Endpoint{Name: record.Name, Address: incarnation.Address})
		}
		if stored.State.IsEstablished && (incarnation.Address == "" || uint32(incarnation.GetGeneration()) > record.Generation) {
			outdatedSlots = append(outdatedSlots, raft.VoterID(slot))
		}
	}
	return p, p.checkFlags(config, outdatedSlots)
}

// checkFlags refuses the directory of another voter. A name that no slot has may be a rename, which then waits for `quorlog voters assign`.
// The names of outdatedSlots prove nothing, because those slots have been assigned since the checkpoint, if there is one.
func (p *slotPlacement) checkFlags(config member.Config, outdatedSlots []raft.VoterID) error {
	names := p.table.slots.ListNames()
	hasKnownName := slices.ContainsFunc(config.Voters, func(voter service.Endpoint) bool { return p.findSlot(voter.Name) != raft.NoVoter })
	switch slot := raft.VoterID(p.table.slots.FindSlot(config.Name)); {
	case slot != p.self && (slot != raft.NoVoter && !slices.Contains(outdatedSlots, slot) || len(names) == 1):
		return fmt.Errorf("data directory %s belongs to voter %q, not to %q; check --name and --data-dir", config.DataDirectory, names[p.self], config.Name)
	case len(config.Voters) != len(names) || !hasKnownName && len(outdatedSlots) == 0:
		return fmt.Errorf("data directory %s belongs to the voter set %q, and --voters has %d voters with other names; "+
			"check --voters and --data-dir. The voter count changes only through `quorlog restore`", config.DataDirectory, names, len(config.Voters))
	}
	return nil
}

// findSlot also accepts an initial name, so that --voters needs no change after a rename.
func (p *slotPlacement) findSlot(name string) raft.VoterID {
	if slot := p.table.slots.FindSlot(name); slot >= 0 {
		return raft.VoterID(slot)
	}
	return raft.VoterID(slices.Index(p.initialNames, name))
}

// listCurrentVoters returns the voters for the parts of a member that would otherwise use --voters, which can be outdated.
// A process that is not at its slot's address may be a copy's, and so keeps --voters.
func (p *slotPlacement) listCurrentVoters(config member.Config) []service.Endpoint {
	own := service.Endpoint{Name: config.Name, Address: cmp.Or(config.AdvertiseAddress, config.ListenAddress)}
	if len(p.storedVoters) == len(p.initialNames) && p.storedVoters[p.self] == own {
		return p.storedVoters
	}
	return config.Voters
}

// listSeedAddresses returns the addresses in --voters that may be those of slot. It has several only if renames are unknown here.
func (p *slotPlacement) listSeedAddresses(slot raft.VoterID) (addresses []string) {
	for _, seed := range p.seeds {
		switch p.findSlot(seed.Name) {
		case slot:
			return []string{seed.Address}
		case raft.NoVoter:
			addresses = append(addresses, seed.Address)
		}
	}
	return addresses
}
