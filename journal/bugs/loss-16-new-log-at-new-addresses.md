# Empty voters at new addresses formed a new log beside the archive

An independent model tester recreated five voters with their old names, new addresses and empty disks. They formed a cluster, and stored an archived request ID again at offset 0.

**Cause.** An archived cluster counted as earlier only if a name and its address were both equal. New hosts change the addresses and lose the disks at the same time.

**Fix.** An equal name is enough.

**Cost.** Unrelated clusters with equal voter names need separate prefixes, or `--abandon-clusters` when the second one starts. Voters that change all names too look like an unrelated cluster.

**Tests.** `TestNewClusterIsRefusedBesideAnEarlierOneOfItsVoters`, and the case `empty_voters_at_new_addresses_form_new_log`.
