package architecture

import (
	"slices"
	"testing"
)

// subsystems lists the layers from the top. A package imports only its own subsystem and later ones.
var subsystems = []string{
	"cmd", "examples", "testing", "cli", "tools", "client", "server", "api", "write", "archive", "read",
	"detect", "consensus", "state", "storage", "net", "security", "base",
}

func getLayerIndex(directory string) int { return slices.Index(subsystems, getSubsystem(directory)) }

func TestImportsPointToLowerSubsystems(t *testing.T) {
	tree := loadTree(t)
	for directory := range tree {
		if getLayerIndex(directory) < 0 {
			t.Errorf("%s is in none of the subsystems %v", directory, subsystems)
		}
		for _, imported := range tree.appendImports(nil, directory) {
			if getLayerIndex(imported) < getLayerIndex(directory) {
				t.Errorf("%s imports %s, which is in a higher subsystem", directory, imported)
			}
		}
	}
}

// requireDependenciesFrom fails for each direct or indirect import of directory above highestSubsystem.
func requireDependenciesFrom(t *testing.T, directory, highestSubsystem string) {
	t.Helper()
	dependencies := loadTree(t).listDependencies(directory)
	if len(dependencies) == 0 {
		t.Fatalf("found no dependency of %s", directory)
	}
	for _, dependency := range dependencies {
		if getLayerIndex(dependency) < getLayerIndex(highestSubsystem) {
			t.Errorf("%s depends on %s", directory, dependency)
		}
	}
}

func TestClientLinksNoServerCode(t *testing.T) {
	requireDependenciesFrom(t, "client", "net")
}

// Failure detection reaches a raft.Replica only through SuspectLeader, so no safety rule can depend on it.
func TestRaftDoesNotDependOnFailureDetectors(t *testing.T) {
	requireDependenciesFrom(t, "internal/consensus/raft", "base")
}

func TestExamplesImportOnlyTheClient(t *testing.T) {
	tree := loadTree(t)
	var imports []string
	for directory := range tree {
		if getSubsystem(directory) == "examples" {
			imports = tree.appendImports(imports, directory)
		}
	}
	if !slices.Equal(imports, []string{"client"}) {
		t.Errorf("the examples import %v, so they do not compile in another module", imports)
	}
}
