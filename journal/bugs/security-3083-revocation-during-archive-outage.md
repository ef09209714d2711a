# security-3083: a restore lost a revocation of which the command gave no sign

An independent model tester found it. `token revoke` succeeded while the archive was down. All voters' disks were then lost, and the restored cluster accepted the token.

No copy of the revocation survives that history, so the command must not report success. It now asks a voter whether the archive's record covers the revocation's batch, during the 5.4 s that it waits anyway.
It fails if that has not happened within `--timeout`. The token is refused in any case, and the command can be repeated. A voter of v0.4.0 cannot answer, so the check starts once one voter is upgraded.

Test: `revocation_during_archive_outage_is_lost_in_restore`.
