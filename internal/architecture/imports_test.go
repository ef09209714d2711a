package architecture

import (
	"slices"
	"testing"
)

func TestImportsPointDownTheTable(t *testing.T) {
	for _, entry := range loadTable(t) {
		for _, imported := range entry.imports {
			if imported.index < entry.index {
				t.Errorf("%s (%s) imports %s (%s), which precedes it in the table", entry.name, entry.layer, imported.name, imported.layer)
			}
		}
	}
}

// requireBaseDependencies fails for each direct or indirect import of the named package outside the layer Base.
func requireBaseDependencies(t *testing.T, name string) {
	t.Helper()
	dependencies := loadTable(t).findEntry(t, name).listDependencies()
	if len(dependencies) == 0 {
		t.Fatalf("found no dependency of %s", name)
	}
	for _, dependency := range dependencies {
		if dependency.layer != "Base" {
			t.Errorf("%s depends on %s (%s)", name, dependency.name, dependency.layer)
		}
	}
}

func TestClientLinksNoServerCode(t *testing.T) {
	requireBaseDependencies(t, "client")
}

// Failure detection reaches a raft.Replica only through SuspectLeader, so no safety rule can depend on it.
func TestRaftDoesNotDependOnFailureDetectors(t *testing.T) {
	requireBaseDependencies(t, "raft")
}

func TestExamplesImportOnlyTheClient(t *testing.T) {
	table := loadTable(t)
	if !slices.Equal(table.findEntry(t, "examples").imports, []*tableEntry{table.findEntry(t, "client")}) {
		t.Error("an example imports an internal package, so it does not compile in another module")
	}
}
