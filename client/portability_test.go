package client_test

import (
	"os/exec"
	"testing"
)

func TestClientBuildsOnOtherOperatingSystems(t *testing.T) {
	for _, operatingSystem := range []string{"darwin", "windows"} {
		command := exec.CommandContext(t.Context(), "go", "build", ".")
		command.Env = append(command.Environ(), "GOOS="+operatingSystem, "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("GOOS=%s go build: %v\n%s", operatingSystem, err, output)
		}
	}
}
