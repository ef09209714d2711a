# Token commands failed beside a cut-off voter

- **Found by:** An independent model tester.
- **Symptom:** `token revoke` failed with `no_quorum` while the first voter in `--servers` was cut off or empty, although the others had a quorum.
- **Cause:** The commands dropped the voters that the first server's gossip listed as dead, and made one pass. `inspectServer` took a refusal by the first server as final.
- **Fix:** The commands try all voters, the dead ones last, until `--timeout`, and take the members for the propagation of a new token from the voter that answered. `inspectServer` asks the next server after `no_quorum`.
- **Cost:** Without a quorum, a token command fails only at its timeout.
- **Tests:** The cases `token_commands_fail_beside_partitioned_voter` and `commands_fail_beside_emptied_voter`.
