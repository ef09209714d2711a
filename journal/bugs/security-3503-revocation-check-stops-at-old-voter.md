# security-3503: during an upgrade, `token revoke` did not check the archive

An independent model tester found it. It was the rest of [security-3083](security-3083-revocation-during-archive-outage.md). The command took the refusal of the first voter, which ran v0.4.0, for success. It now asks all voters, and prints a note if none can tell.

Test: `revocation_during_upgrade_and_archive_outage_succeeds`.
