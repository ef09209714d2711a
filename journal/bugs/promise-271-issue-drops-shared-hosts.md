# promise-271: `credentials issue` dropped the shared host names

- **Found by:** An independent model tester.
- **Symptom:** After the documented steps to add or move a member, its certificate lacked the name of `init --hosts`, and HTTPS clients of that name failed on it.
- **Cause:** `authority.json` did not separate shared names from a member's own, and `issue` replaced the member's entry.
- **Fix:** It lists the values of `--hosts`. Without that flag, a known member keeps its shared names, and a new one gets those of its role. For a file of an earlier release, a name is shared if it precedes another in a member's list, or if all of several members have it.
- **Cost:** A new field, which earlier releases ignore and drop. In their files, a shared name is missed if it was the last of each member that has it and another member lacks it, or if there is only one member. An own host that all members have counts as shared.
- **Tests:** `TestIssueKeepsSharedHosts`, and the case `added_gateway_lacks_service_name`.
