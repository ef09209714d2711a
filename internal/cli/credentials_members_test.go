package cli

import (
	"testing"

	"github.com/spf13/cobra"
)

func TestMemberFlagsRejectACount(t *testing.T) {
	for argument, isValid := range map[string]bool{
		"--voters=3": false, "--gateways=600": false,
		"--voters=a": true, "--voters=1,2,3": true, "--voters=3=localhost": true,
	} {
		command := &cobra.Command{}
		selection := addMemberFlags(command)
		if err := command.ParseFlags([]string{argument}); err != nil {
			t.Fatal(err)
		}
		if _, err := selection.listMembers(); (err == nil) != isValid {
			t.Errorf("%s: error is %v, expected validity %t", argument, err, isValid)
		}
	}
}
