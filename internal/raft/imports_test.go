package raft

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// Failure detection reaches a Replica only through SuspectLeader, so no safety rule can depend on it.
func TestRaftDoesNotDependOnFailureDetectors(t *testing.T) {
	const prefix = "github.com/quorlog/quorlog/internal/"
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").CombinedOutput()
	dependencies := strings.Fields(string(output))
	if err != nil || !slices.Contains(dependencies, prefix+"event") {
		t.Fatalf("go list -deps: %v\n%s", err, output)
	}
	for _, name := range []string{"swim", "phi"} {
		if slices.Contains(dependencies, prefix+name) {
			t.Errorf("package raft depends on package %s", name)
		}
	}
}
