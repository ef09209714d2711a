package localcluster

import (
	"context"
	"slices"

	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/directoryid"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// ForkCluster runs `quorlog cluster fork --rehearsal`. Followers and gateways get the new ID when they next start.
func (c *Cluster) ForkCluster(ctx context.Context) error {
	return c.runFormation(ctx, "fork", []string{"--rehearsal"})
}

// HasForked reports whether Start gave the voters a new cluster ID, because their directories were copies or had other addresses.
func (c *Cluster) HasForked() bool { return c.hasForked }

// needsFork reports whether most of the stopped voters would not own their slots.
func needsFork(voters Members) bool {
	return len(slices.DeleteFunc(slices.Clone(voters), mayOwnSlot)) > len(voters)/2
}

// mayOwnSlot leaves an unreadable directory to the voter, which reports it.
func mayOwnSlot(voter Member) bool {
	stored, err := voterstore.ReadSlot(vfs.OS, voter.DataDirectory)
	slot := slices.Index(stored.VoterNames, stored.Name)
	if err != nil || slot < 0 || !stored.State.IsEstablished {
		return true
	}
	// A voter that has found its directory to be a copy has cleared the nonce.
	_, verdict, _ := directoryid.Check(voter.DataDirectory)
	incarnation := stored.State.Vector[slot]
	return verdict != directoryid.Copied && incarnation.Nonce != 0 && incarnation.Address == voter.Address
}
