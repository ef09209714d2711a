package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/security/authority"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

func addAuthorityFlag(command *cobra.Command) *string {
	return command.Flags().String("dir", "quorlog-credentials", "`DIR` that holds all credentials of the cluster")
}

// addCAFlags returns a function that reads the operator's own CA, or returns nil without one.
func addCAFlags(command *cobra.Command) func() (*authority.CA, error) {
	certificatePath := command.Flags().String("ca-cert", "", "PEM `FILE` with your own CA's certificate (default a new CA)")
	keyPath := command.Flags().String("ca-key", "", "PEM `FILE` with that CA's key; without it, each member gets a signing request")
	return func() (*authority.CA, error) {
		if *certificatePath != "" {
			return authority.ReadCA(*certificatePath, *keyPath)
		}
		if *keyPath != "" {
			return nil, errors.New("--ca-key needs --ca-cert")
		}
		return nil, nil
	}
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "init --voters NAME[=HOST],...",
		Short:   "Create the credentials of a new cluster",
		Long:    "Create a CA, a directory of credentials for each member, and an admin token. It needs no running cluster.",
		Example: "  quorlog init --voters a=10.0.0.1,b=10.0.0.2,c=10.0.0.3 --gateways g=gateway.example.com",
		Args:    rejectArguments,
	}
	directory, selection, readCA := addAuthorityFlag(command), addMemberFlags(command), addCAFlags(command)
	validity := command.Flags().Duration("valid-for", authority.DefaultValidity, "lifetime of the members' certificates")
	command.RunE = func(*cobra.Command, []string) error {
		if *validity <= 0 {
			return fmt.Errorf("--valid-for is %s; use a positive duration such as 2160h", *validity)
		}
		members, memberError := selection.listMembers()
		ca, caError := readCA()
		if err := errors.Join(memberError, caError); err != nil {
			return err
		}
		issuer, err := authority.Create(*directory, ca, *validity)
		if err != nil {
			return err
		}
		issuer.RecordSharedHosts(selection.sharedHosts)
		if err := issueCredentials(command.OutOrStdout(), *directory, issuer, members); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Run client commands with --credentials %s, which has an admin token.\nKeep %s private, and back it up: it can issue any credential.\n",
			quoteForShell(authority.GetAdminDirectory(*directory)), quoteForShell(*directory))
		return nil
	}
	return command
}

func issueCredentials(output io.Writer, directory string, issuer *authority.Authority, members []authority.Member) error {
	if err := issuer.IssueCredentials(members); err != nil {
		return err
	}
	fmt.Fprintf(output, "Wrote the credentials of %s.\n", formatCount(len(members), "member"))
	printSigningAdvice(output, issuer)
	fmt.Fprintf(output, "Copy %s to each member for `quorlog serve --credentials`. A running member loads it on SIGHUP.\n", authority.GetMemberDirectory(directory, "NAME"))
	return nil
}

func printSigningAdvice(output io.Writer, issuer *authority.Authority) {
	if !issuer.CanSign() {
		fmt.Fprintf(output, "Have your CA sign each %s, keeping its subject alternative names, and save the certificate beside it as %s.\n",
			authority.RequestFileName, credentials.CertificateFileName)
	}
}

func newCredentialsCommand() *cobra.Command {
	return newCommandGroup("credentials", "Add members' credentials, renew certificates and rotate keys", newIssueCommand(), newRenewCommand(), newRotateCommand())
}

func newIssueCommand() *cobra.Command {
	command := &cobra.Command{Use: "issue", Short: "Create the credentials of more members", Example: "  quorlog credentials issue --gateways g2=10.0.1.2", Args: rejectArguments}
	directory, selection := addAuthorityFlag(command), addMemberFlags(command)
	command.RunE = func(*cobra.Command, []string) error {
		members, memberError := selection.listMembers()
		issuer, openError := authority.Open(*directory)
		if err := errors.Join(memberError, openError); err != nil {
			return err
		}
		issuer.RecordSharedHosts(selection.sharedHosts)
		for index, member := range members {
			if hosts := issuer.ListInheritedHosts(member); len(hosts) > 0 && !command.Flags().Changed("hosts") {
				members[index].Hosts = slices.Concat(hosts, member.Hosts)
				fmt.Fprintf(command.OutOrStdout(), "Without --hosts, %s gets the shared names %s.\n", member.Name, strings.Join(hosts, ","))
			}
		}
		return issueCredentials(command.OutOrStdout(), *directory, issuer, members)
	}
	return command
}
