package cli

import (
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/security/authority"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

var rotatedKinds = []string{"ca", "gossip", "token"}

var adviceByStep = map[authority.Step]string{
	authority.StepPrepare:  "If the CA changes, give clients the new admin/ca.pem. Once all have loaded the files, run `quorlog credentials rotate activate`.",
	authority.StepActivate: "If the token key changes, give every client a new token. Once all have loaded the files, run `quorlog credentials rotate finish`.",
	authority.StepFinish:   "Members then reject the old keys. If the CA changed, give clients the new admin/ca.pem.",
}

func newRenewCommand() *cobra.Command {
	command := &cobra.Command{Use: "renew [NAME...]", Short: "Replace the certificates and private keys of all members, or of the named ones"}
	directory := addAuthorityFlag(command)
	caPath := command.Flags().String("ca-cert", "", "PEM `FILE` with your own CA's renewed certificate, for the same subject and key")
	command.RunE = func(_ *cobra.Command, names []string) error {
		issuer, err := authority.Open(*directory)
		if err != nil {
			return err
		}
		if command.Flags().Changed("ca-cert") {
			if len(names) > 0 {
				return errors.New("--ca-cert changes the files of every member; remove the names")
			}
			renewed, err := authority.ReadRenewedCA(*caPath)
			if err != nil {
				return err
			}
			if err := issuer.ReplaceCACertificates(renewed); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "Give clients the new admin/ca.pem before their CA certificate expires.")
		}
		members := issuer.ListMembers()
		for _, name := range names {
			if !slices.ContainsFunc(members, func(known authority.Member) bool { return known.Name == name }) {
				return fmt.Errorf("no member is named %q; add it with `quorlog credentials issue`", name)
			}
		}
		members = slices.DeleteFunc(members, func(known authority.Member) bool { return len(names) > 0 && !slices.Contains(names, known.Name) })
		return issueCredentials(command.OutOrStdout(), *directory, issuer, members)
	}
	return command
}

func newRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate prepare|activate|finish",
		Short: "Replace the CA, the gossip key and the token key without downtime",
		Long: `Replace the CA, the gossip key and the token key in three steps:

  prepare   members trust the new keys beside the old ones
  activate  members use the new keys
  finish    members reject the old keys

After each step, copy the files to every member and send it SIGHUP.`,
		Args:      cobra.ExactArgs(1),
		ValidArgs: []string{string(authority.StepPrepare), string(authority.StepActivate), string(authority.StepFinish)},
	}
	directory, readCA := addAuthorityFlag(command), addCAFlags(command)
	kinds := command.Flags().StringSlice("only", rotatedKinds, "with prepare: `KIND,...` of the keys to replace")
	oldChainPath := command.Flags().String("old-ca-chain", "", "with --ca-cert: PEM `FILE` with the issuers of the current and former CAs, up to their roots")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		step := authority.Step(arguments[0])
		rotation, err := buildRotation(*kinds, readCA)
		if err != nil {
			return err
		}
		if *oldChainPath != "" {
			if rotation.CA == nil {
				return errors.New("--old-ca-chain applies to prepare with --ca-cert; remove it")
			}
			if rotation.OldIssuers, err = credentials.ReadPEMFile(*oldChainPath, credentials.CertificateBlock, x509.ParseCertificate); err != nil {
				return fmt.Errorf("--old-ca-chain: %w", err)
			}
		}
		if step != authority.StepPrepare && (rotation.CA != nil || command.Flags().Changed("only")) {
			return fmt.Errorf("--only and --ca-cert apply to prepare, and %q continues what it selected; remove them", step)
		}
		issuer, err := authority.Open(*directory)
		if err != nil {
			return err
		}
		if err := issuer.RunRotationStep(step, rotation); err != nil {
			return err
		}
		if step == authority.StepActivate && issuer.IsReplacingCA() {
			printSigningAdvice(command.OutOrStdout(), issuer)
		}
		fmt.Fprintf(command.OutOrStdout(), "Copy %s to each member and send it SIGHUP.\n%s\n", authority.GetMemberDirectory(*directory, "NAME"), adviceByStep[step])
		return nil
	}
	return command
}

func buildRotation(kinds []string, readCA func() (*authority.CA, error)) (rotation authority.Rotation, err error) {
	for _, kind := range kinds {
		switch kind {
		case "ca":
			rotation.ReplacesCA = true
		case "gossip":
			rotation.ReplacesGossipKey = true
		case "token":
			rotation.ReplacesTokenKey = true
		default:
			return rotation, fmt.Errorf("--only has %q; use any of %q", kind, rotatedKinds)
		}
	}
	if rotation.CA, err = readCA(); rotation.CA != nil && !rotation.ReplacesCA {
		return rotation, fmt.Errorf("--ca-cert is set, and --only is %q; add ca to it", kinds)
	}
	return rotation, err
}
