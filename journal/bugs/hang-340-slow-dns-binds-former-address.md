# hang-340: Slow DNS left a restarted voter on its former IP address

- **Found by:** An independent model tester. No release had it.
- **Symptom:** Voters with host names in `--listen` were renumbered while lookups took 2 s. Each bound its former address, and no append succeeded once those were removed.
- **Cause:** An attempt at [hang-270](hang-270-silent-name-server.md) abandoned the lookup after 1 s if the machine still had the stored address, and discarded the late answer.
- **Fix:** The attempt was undone, so a voter waits for the answer.
- **Cost:** hang-270 is open.
- **Tests:** The case `slow_dns_binds_former_address`.
