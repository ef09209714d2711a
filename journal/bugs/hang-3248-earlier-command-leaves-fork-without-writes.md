# `cluster fork --supersede` of v0.4.0 exited with 0, and the fork confirmed no write

- **Found by:** An independent model tester, as a regression of the fix of loss-3053.
- **Symptom:** The command printed the new ID, every append was refused, and the parent was not superseded.
- **Cause:** A successor supersedes its parent only during the command's last request, which v0.4.0 does not send.
- **Fix:** The command states that it will send that request. A voter with an archive refuses a superseding fork without that statement, before anything changes.
- **Rejected:** Letting the leader complete such a fork by itself, which would bring back loss-3053.
- **Tests:** The case `previous_release_command_leaves_fork_without_writes`.
