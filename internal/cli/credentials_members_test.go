package cli

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/security/authority"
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

func TestIssueKeepsSharedHosts(t *testing.T) {
	for _, hasPreviousFormat := range []bool{false, true} {
		directory := t.TempDir()
		runCommand := func(command *cobra.Command, arguments string) {
			command.SetOut(io.Discard)
			command.SetArgs(append(strings.Fields(arguments), "--dir", directory))
			if err := command.Execute(); err != nil {
				t.Fatal(err)
			}
		}
		runCommand(newInitCommand(), "--hosts shared --voters a=old,b=own --gateways g0")
		if path := filepath.Join(directory, "authority.json"); hasPreviousFormat {
			content, err := os.ReadFile(path)
			if err != nil || os.WriteFile(path, bytes.ReplaceAll(content, []byte("shared_hosts"), []byte("unknown")), 0o600) != nil {
				t.Fatalf("cannot rewrite %s: %v", path, err)
			}
		}
		for _, step := range []struct{ arguments, name, expectedHosts string }{
			{"--voters a=new", "a", "shared new"},
			{"--gateways g1", "g1", "shared"},
			{"--followers f0=own", "f0", "shared own"},
			{"--followers f0 --hosts readers", "f0", "readers"},
			{"--followers f1", "f1", "readers"},
			{"--gateways g2", "g2", "shared"},
			{"--gateways g2 --hosts=", "g2", ""},
			{"--gateways g2=own", "g2", "own"},
		} {
			runCommand(newIssueCommand(), step.arguments)
			issuer, err := authority.Open(directory)
			if err != nil {
				t.Fatal(err)
			}
			members := issuer.ListMembers()
			member := members[slices.IndexFunc(members, func(member authority.Member) bool { return member.Name == step.name })]
			if hosts := strings.Join(member.Hosts, " "); hosts != step.expectedHosts {
				t.Errorf("%s, previous format %t: the hosts are %q, expected %q", step.arguments, hasPreviousFormat, hosts, step.expectedHosts)
			}
		}
	}
}
