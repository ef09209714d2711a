# An unconfirmed supersession stops the cluster

**Found by** an independent model tester. One of its two forms is fixed.

**A copy's directory, fixed.** A copy of the cluster ran at the same addresses, and one voter later started with the copy's directory. The other four took its incarnations for their own
later ones, stored `IsSuperseded`, and waited for `--take-over` even after the directory was gone and all had restarted.

A voter already kept its peers' new incarnations only in memory until it took part in a fence. It now does the same with a supersession that only untrusted peers have stated.
That is safe because it takes no higher number before then: after a restart, the peers that reported to a true replacement state it again. The model has this deferral.
It costs nothing. The voters still need a restart after the directory is removed. `TestRestartErasesTheIncarnationsOfARemovedCopy` and the case `copied_directory_outlasts_its_removal` show it.

**An abandoned replacement, open.** Only E heard a replacement of D, and then A and B lost their disks. C, D and E hold exactly what they would hold if the replacement had fenced at A, B and E,
and had committed with A and B. In that history the replacement has the last copy, and the cluster must not resume by itself. No rule over these disks serves both, so none was written.
`--take-over` for D resumes the cluster.

`TestAbandonedReplacementIsIndistinguishableFromAPartitionedOne` runs both histories in the model. All five disks are equal, and only the second has committed another batch.
That history has two wiped disks, and D's old directory beside the replacement. The limit on lost disks counts that as three, but the voters know of all three, and must then stop instead of continuing with a shorter log.
The case `takeover_ends_waits_of_intact_voters` checks the status and the remedy. Until promise-200, the other voters advised starting D.
