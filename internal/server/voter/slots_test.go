package voter

import (
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/server/member"
)

// newRenamedPlacement returns the slot of b in a cluster whose voter a has become x.
func newRenamedPlacement(seedNames ...string) *slotPlacement {
	p := &slotPlacement{initialNames: []string{"a", "b", "c"}, self: 1}
	p.table.slots = service.VoterAssignments{{Name: "x"}, {Name: "b"}, {Name: "c"}}
	for _, name := range seedNames {
		p.seeds = append(p.seeds, service.Endpoint{Name: name, Address: name + ":1"})
	}
	return p
}

func TestFlagsMayRenameAVoterButNotTakeAnotherSlot(t *testing.T) {
	for _, test := range []struct{ name, voters, expectedError string }{
		{"b", "x b c", ""},
		{"b", "a b c", ""},
		{"y", "x y c", ""},
		{"a", "x a c", ""},
		{"c", "x b c", `belongs to voter "b", not to "c"`},
		{"b", "b", "The voter count changes only"},
		{"p", "p q r", "belongs to the voter set"},
	} {
		p := newRenamedPlacement(strings.Fields(test.voters)...)
		err := p.checkFlags(member.Config{Name: test.name, Voters: p.seeds}, nil)
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("--name %s with the voters %q gives %v, expected %q", test.name, test.voters, err, test.expectedError)
		}
	}
}

func TestOutdatedNamesRefuseNoFlags(t *testing.T) {
	for name, voters := range map[string]string{"c": "x c y", "p": "p q r"} {
		p := newRenamedPlacement(strings.Fields(voters)...)
		if err := p.checkFlags(member.Config{Name: name, Voters: p.seeds}, []raft.VoterID{2}); err != nil {
			t.Errorf("--name %s with the voters %q gives %v, expected no error", name, voters, err)
		}
	}
}

func TestSeedsFindTheirSlotsByAnyKnownName(t *testing.T) {
	for _, name := range []string{"x", "a", "unknown"} {
		if addresses := newRenamedPlacement("b", "c", name).listSeedAddresses(0); !slices.Equal(addresses, []string{name + ":1"}) {
			t.Errorf("the seeds of slot 0 are %q, expected the address of %s", addresses, name)
		}
	}
}

func TestTableOfAnotherClusterHasNoRecords(t *testing.T) {
	parentID, forkID := event.ClusterID{1}, event.ClusterID{2}
	var value wire.Encoder
	assignmentTable{clusterID: parentID, slots: service.VoterAssignments{{Generation: 4, Name: "x", DirectoryID: 7, Address: "x:1"}, {}, {}}}.encode(&value)
	entry := service.StateEntry{Value: value.Buffer, Version: 9}

	table := newRenamedPlacement().table
	table.merge(parseAssignmentTable(entry, parentID, 3))
	if records := table.listRecords(); len(records) != 1 || records[0].Generation != 4 || table.slots[0].Version != 9 {
		t.Fatalf("the parent has the records %+v, expected generation 4 of slot 0", records)
	}
	table.merge(parseAssignmentTable(entry, forkID, 3))
	if names := table.slots.ListNames(); len(table.listRecords()) > 0 || !slices.Equal(names, []string{"x", "b", "c"}) {
		t.Errorf("the fork has the table %+v, expected only the names", table)
	}
}
